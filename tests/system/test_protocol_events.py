"""The events of transactions and files pass a cluster and its exporter unchanged."""

import hashlib

import pytest
from export_destinations import start_database
from numbered_packets import PCAP_HEADER
from stream_results import SMALL_CLUSTER, analyze
from test_continued_flow_upgrade import ACK, SYN, build_segment

PIPELINE = """
[[pipeline.stages]]
type = "reassembly"
[[pipeline.stages]]
type = "decode"
settings = { file_protocols = ["http", "smtp"] }
[[pipeline.stages]]
type = "feature_extraction"
[[pipeline.stages]]
type = "classification"
"""
CONTENT = b"MZ" + bytes(range(256)) * 20
CONVERSATIONS = {
    "http": [b"GET /a%00%ff HTTP/1.1\r\n\r\n", b"HTTP/1.1 200 OK\r\nContent-Length: 5122\r\n\r\n" + CONTENT],
    "smtp": [b"EHLO \0\xff\r\nDATA\r\n", b"354 Go\r\n", b"Content-Type: a/b; name=c\r\n\r\ntext\r\n.\r\n"],
    "rdp": [b"\3\0\0\x1f\x1a\xe0\0\0\0\0\0Cookie: mstshash=a\r\n"],
}

database = pytest.fixture(start_database, name="database")


def build_conversation(messages: list[bytes]) -> bytes:
    """The client sends the first message and every second one."""
    records = [PCAP_HEADER, build_segment(True, SYN, 0, 0), build_segment(False, SYN | ACK, 0, 1)]
    sequence_numbers = [1, 1]
    for index, message in enumerate(messages):
        side = index % 2
        for offset in range(0, len(message), 1000):
            payload = message[offset : offset + 1000]
            records.append(build_segment(side == 0, ACK, sequence_numbers[side], sequence_numbers[1 - side], payload))
            sequence_numbers[side] += len(payload)
    return b"".join(records)


def test_postgresql_has_the_events_of_analyze(start_cluster, tmp_path, database):
    config_path = tmp_path / "pipeline.toml"
    config_path.write_text(PIPELINE)
    expected = []
    for name, messages in sorted(CONVERSATIONS.items()):
        (tmp_path / name).write_bytes(build_conversation(messages))
        expected += analyze(tmp_path / name, "--config", config_path, "--chunk-bytes", 2000)
    cluster = start_cluster(SMALL_CLUSTER + PIPELINE)
    cluster.run("send", "--chunk-bytes", 2000, *(tmp_path / name for name in CONVERSATIONS))
    cluster.read_results(len(CONVERSATIONS))
    cluster.run("export", "--consumer", "database", "--to", database.url, "--once")

    assert database.read_events() == expected
    assert {"fileinfo", "rdp", "smtp"} <= {event["event_type"] for event in expected}
    hashes = database.query(
        "SELECT event->'fileinfo'->>'sha256' FROM eagerpipe_events WHERE event_type = 'fileinfo' ORDER BY stream_name"
    )
    assert hashes.split() == [hashlib.sha256(content).hexdigest() for content in (CONTENT, b"text\r\n")]
