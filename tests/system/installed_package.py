"""Builds the examples outside the source tree, against the installed CMake package."""

import shutil
import subprocess
from pathlib import Path

from conftest import BUILD_DIRECTORY, SOURCE_DIRECTORY, get_sanitizer_flags


def run_command(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True)


def build_example(name: str, directory: Path) -> Path:
    """Returns a copy of the example's directory, with its programs in `build`."""
    copy = shutil.copytree(SOURCE_DIRECTORY / "examples" / name, directory / name)
    run_command("cmake", "--install", BUILD_DIRECTORY, "--component", "development", "--prefix", directory / "prefix")
    options = [f"-DCMAKE_PREFIX_PATH={directory}/prefix", f"-DCMAKE_CXX_FLAGS={get_sanitizer_flags()}"]
    run_command("cmake", "-S", copy, "-B", copy / "build", "-G", "Ninja", *options)
    run_command("cmake", "--build", copy / "build")
    return copy
