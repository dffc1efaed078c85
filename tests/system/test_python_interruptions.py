"""An exception of a signal handler can end `Tap.send_chunk` at any line, and an outage can end any call."""

import io
import itertools
import linecache
import sys
from functools import partial
from pathlib import Path

import eagerpipe
import pytest
from numbered_packets import MERGED_DUPLICATES, PCAP_HEADER, build_record, check_delivery, read_delivery
from stream_results import SMALL_CLUSTER

PACKAGE_DIRECTORY = str(Path(eagerpipe.__file__).parent)


def interrupt_at_new_line(function, interrupted_lines):
    """Raises at the client's first line that is not in `interrupted_lines`, and adds it. Returns whether it has."""

    def trace(frame, event, _argument):
        line = (frame.f_code.co_filename, frame.f_lineno)
        if not line[0].startswith(PACKAGE_DIRECTORY):
            return None
        # Unlike a signal handler, a trace function can raise between a `with` block and the release of its lock.
        if (
            event == "line"
            and line not in interrupted_lines
            and not linecache.getline(*line).strip().startswith("with ")
        ):
            interrupted_lines.add(line)
            raise KeyboardInterrupt
        return trace

    sys.settrace(trace)
    try:
        function()
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(None)
    return False


def raise_timeout(_timeout_s):
    raise TimeoutError


def prepare_link(tap, link_state):
    if link_state == "closed":
        tap.disconnect()
    elif link_state == "timing_out":
        tap._link.wait_for_message = raise_timeout


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(SMALL_CLUSTER)


@pytest.fixture
def tap(cluster):
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "stream") as tap:
        tap.send_chunk(PCAP_HEADER)
        yield tap


@pytest.mark.parametrize("link_state", ["open", "closed", "timing_out"])
def test_repeated_chunk_is_stored_once(cluster, tap, link_state):
    interrupted_lines, names = set(), []
    for index in itertools.count():
        names.append(f"query-{index}")
        send_chunk, start = partial(tap.send_chunk, build_record(names[-1])), tap.position
        prepare_link(tap, link_state)
        if not interrupt_at_new_line(send_chunk, interrupted_lines):
            break
        assert tap.position == start
        send_chunk()
    assert len(interrupted_lines) > 100
    check_delivery(cluster, names)


def test_repeated_last_chunk_is_stored_once(cluster, tap):
    interrupted_lines, names = set(), []
    for index in itertools.count():
        names.append(f"query-{index}")
        tap.open_next_generation()
        send_chunk = partial(tap.send_chunk, PCAP_HEADER + build_record(names[-1]), is_last=True)
        if not interrupt_at_new_line(send_chunk, interrupted_lines):
            break
        send_chunk()
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


def fail_next_generation(tap, monkeypatch):
    def raise_error(_attempt):
        raise eagerpipe.Error("the cluster is unreachable")

    with monkeypatch.context() as patch:
        patch.setattr(tap._cluster, "run_with_retries", raise_error)
        with pytest.raises(eagerpipe.Error, match="unreachable"):
            tap.open_next_generation()


def test_failed_open_of_the_next_generation_can_be_repeated(cluster, tap, monkeypatch):
    tap.send_chunk(build_record("first"), is_last=True)
    expected_generation = tap.generation + 1
    for _ in range(2):
        fail_next_generation(tap, monkeypatch)
    tap.open_next_generation()
    assert tap.generation == expected_generation
    tap.send_chunk(PCAP_HEADER + build_record("second"), is_last=True)
    check_delivery(cluster, ["first", "second"])


def test_next_generation_follows_those_of_other_taps(cluster, tap):
    tap.send_chunk(build_record("first"), is_last=True)
    for name in ("second", "third"):
        eagerpipe.send_file(tap._cluster, tap._name, io.BytesIO(PCAP_HEADER + build_record(name)))
    tap.open_next_generation()
    tap.send_chunk(PCAP_HEADER + build_record("last"), is_last=True)
    check_delivery(cluster, ["first", "second", "third", "last"])


def test_chunk_after_a_failed_open_of_the_next_generation_is_refused(tap, monkeypatch):
    fail_next_generation(tap, monkeypatch)
    with pytest.raises(eagerpipe.Error, match="repeat open_next_generation"):
        tap.send_chunk(PCAP_HEADER)


@pytest.mark.parametrize("link_state", ["open", "timing_out"])
def test_other_chunks_after_an_interrupted_one_are_stored_even_if_equal(cluster, tap, link_state):
    interrupted_lines, call_count = set(), 0
    for index in itertools.count():
        prepare_link(tap, link_state)
        if not interrupt_at_new_line(partial(tap.send_chunk, build_record(f"query-{index}")), interrupted_lines):
            break
        for _ in range(2):
            tap.send_chunk(build_record("other"))
            call_count += 1
    counts = read_delivery(cluster).counts
    assert counts.pop("other") + counts.pop(MERGED_DUPLICATES, 0) == call_count
    assert set(counts.values()) == {1}


@pytest.mark.parametrize("link_state", ["open", "timing_out"])
def test_longer_chunks_after_interruptions_store_each_packet_once(cluster, tap, link_state):
    """The caller sends all of its growing input from `position`, so consecutive calls are interrupted too."""
    interrupted_lines, names, content = set(), [], PCAP_HEADER
    for index in itertools.count():
        names.append(f"query-{index}")
        content += build_record(names[-1])
        if tap._link:
            prepare_link(tap, link_state)
        if not interrupt_at_new_line(partial(tap.send_chunk, content[tap.position.byte_count :]), interrupted_lines):
            break
    assert tap.position.byte_count == len(content)
    check_delivery(cluster, names)


def test_shorter_repeat_of_an_accepted_chunk_is_refused(cluster, tap, monkeypatch):
    first, second, run = build_record("first"), build_record("second"), tap._run

    def run_and_interrupt(action):
        run(action)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(tap, "_run", run_and_interrupt)
        tap.send_chunk(first + second)
    with pytest.raises(eagerpipe.Error, match="repeats only"):
        tap.send_chunk(first)
    tap.send_chunk(first + second + build_record("third"), is_last=True)
    check_delivery(cluster, ["first", "second", "third"])
