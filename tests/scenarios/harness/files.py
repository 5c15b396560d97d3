"""Creates directories and input files for the unprivileged programs."""

import os
import random
from pathlib import Path

from .processes import NOBODY_ID

PAGE_SIZE = 8192


def set_owner(path: Path) -> Path:
    os.chown(path, NOBODY_ID, NOBODY_ID)
    return path


def create_directory(path: Path) -> Path:
    """Creates `path` and its missing parents with the owner NOBODY_ID and mode 700. An existing one stays unchanged."""
    if not path.exists():
        create_directory(path.parent)
        path.mkdir(mode=0o700)
        set_owner(path)
    return path


def write_random_pages(path: Path, page_count: int, seed: int | None = None) -> Path:
    path.write_bytes(random.Random(seed).randbytes(page_count * PAGE_SIZE))
    return set_owner(path)
