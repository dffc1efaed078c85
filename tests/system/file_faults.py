"""Controls tests/file_faults, which describes the actions."""

import os
from pathlib import Path

from conftest import BUILD_DIRECTORY, wait_until


class FileFaults:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.environment = os.environ | {
            "LD_PRELOAD": str(BUILD_DIRECTORY / "tests/libfile_faults.so"),
            "EAGERPIPE_FILE_FAULT": str(path),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
        }

    def set_fault(self, action: str, pattern: str, number: int = 0) -> None:
        self.path.write_text(f"{action} {pattern} {number}")

    def clear_fault(self) -> None:
        self.path.unlink(missing_ok=True)


def wait_until_stopped(pid: int) -> None:
    wait_until(lambda: "\nState:\tT" in Path(f"/proc/{pid}/status").read_text(), f"process {pid} is stopped")
