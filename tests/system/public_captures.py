"""The corpus of public captures, which is not part of the repository. docs/testing.md describes its layout."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

CORPUS_DIRECTORY = Path(os.environ.get("EAGERPIPE_CORPUS_DIRECTORY", os.devnull))
PUBLIC_CAPTURES = sorted(path for path in CORPUS_DIRECTORY.glob("captures/*") if path.suffix in (".pcap", ".pcapng"))

skip_without_corpus = pytest.mark.skipif(not PUBLIC_CAPTURES, reason="EAGERPIPE_CORPUS_DIRECTORY has no captures")


def check_expected_values(*arguments: str | Path) -> None:
    checker = CORPUS_DIRECTORY / "tools/check_captures.py"
    subprocess.run([sys.executable, checker, CORPUS_DIRECTORY / "captures", *arguments], check=True)
