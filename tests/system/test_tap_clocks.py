"""Live senders whose clocks differ from the tap's."""

import time

import pytest
from conftest import TIMEOUT_S, wait_until
from numbered_packets import PCAP_HEADER, build_record, check_delivery, make_names, wait_for_query
from stream_results import SMALL_CLUSTER
from test_tap_connections import open_connection, start_listener


def test_sender_that_has_caught_up_holds_no_other_back(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    start_listener(cluster)
    with open_connection(cluster) as first, open_connection(cluster) as second:
        first.sendall(PCAP_HEADER + build_record("backlog", int(time.time()) - 3600))
        wait_for_query(cluster, "backlog")
        first.sendall(build_record("live", int(time.time())))
        second.sendall(PCAP_HEADER + build_record("ahead", int(time.time()) + 600))

        def send_and_find_query() -> bool:
            first.sendall(build_record("live", int(time.time())))
            return "ahead" in cluster.run("results").stdout

        wait_until(send_and_find_query, "the second sender has a result", 30)


def test_signal_stops_a_live_sender_with_a_slow_clock(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    tap = start_listener(cluster)
    with open_connection(cluster) as connection:
        connection.sendall(PCAP_HEADER + build_record("first", int(time.time()) - 600))
        wait_for_query(cluster, "first")
        tap.terminate()
        with pytest.raises(ConnectionError):
            for _ in range(50):
                connection.sendall(build_record("live", int(time.time()) - 600))
                time.sleep(0.1)
        assert tap.wait(TIMEOUT_S) == 0


def test_signal_takes_a_backlog_that_arrives_at_the_pace_of_its_capture(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    tap = start_listener(cluster)
    names = make_names("backlog", 60)
    with open_connection(cluster) as connection:
        connection.sendall(PCAP_HEADER + build_record("first", int(time.time()) - 600))
        wait_for_query(cluster, "first")
        tap.terminate()
        # The segments of a full queue end inside records.
        rest = b""
        for name in names:
            record = build_record(name, int(time.time()) - 600)
            connection.sendall(rest + record[:20])
            rest = record[20:]
            time.sleep(0.1)
        connection.sendall(rest)
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, ["first", *names])
