"""The readers of results. Each appends a summary per result to history/reader-NAME.jsonl."""

import io
import random
import subprocess
import threading
import time
from pathlib import Path

import eagerpipe
from captures import summarize_results
from history import append_record, is_stopping

from cluster import Cluster


def run_results_reader(cluster: Cluster, name: str, client_file: str) -> None:
    with open(f"logs/{name}.log", "ab") as log:
        command = cluster.build_command("results", "--follow", client_file=client_file)
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
    for result in summarize_results(process.stdout, {}):
        append_record(f"reader-{name}", **result)
    append_record("faults", type="crash", node=name, status=process.wait())


def run_python_reader(client_file: str) -> None:
    pending, cursors = {}, {}
    while True:
        try:
            for piece in eagerpipe.read_results(
                eagerpipe.Cluster(client_file, timeout_s=120),
                follow=True,
                cursors=cursors,
                on_missing=lambda missing: append_record("missing", text=repr(missing)),
            ):
                for result in summarize_results(io.BytesIO(piece.lines), pending):
                    append_record("reader-python", **result)
        except (eagerpipe.Error, OSError) as error:
            append_record("faults", type="reader_error", error=repr(error))
            time.sleep(2)


def supervise_exporter(cluster: Cluster) -> None:
    """Kills `export` at random times, and restarts it with another --jobs."""
    while True:
        options = [
            "--consumer=archive",
            "--to=data/export",
            "--rotate-interval-s=0.5",
            f"--jobs={random.randint(1, 4)}",
        ]
        with open("logs/export.log", "ab") as log:
            process = subprocess.Popen(cluster.build_command("export", "--tenant=default", *options), stderr=log)
        try:
            append_record("faults", type="crash", node="export", status=process.wait(random.uniform(1, 25)))
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
        time.sleep(0.2 if is_stopping() else random.uniform(0.2, cluster.profile.export_outage_s))


def run_exporter(cluster: Cluster) -> None:
    threading.Thread(target=supervise_exporter, args=(cluster,), daemon=True).start()
    pending, directory = {}, Path("data/export")
    while True:
        # A second listing has every file that was published before the newest of the first listing.
        newest_path = max(directory.glob("*.jsonl"), default=None)
        for path in sorted(path for path in directory.glob("*.jsonl") if newest_path and path <= newest_path):
            for result in summarize_results(io.BytesIO(path.read_bytes()), pending):
                append_record("reader-export", **result)
            path.unlink()
        time.sleep(0.2)
