"""Usage: full-disk-blocks-repeated-restart.py [--control]

Runs full-store-cannot-restart.py with four kills on full disks, so that a start finds metadata entries that it has no space to apply.
The pages are checkpointed: a replay of page images can lack space on all nodes, which is full-disk-blocks-replay.py. Requires root.
"""

import os
import sys
from pathlib import Path

script_path = Path(__file__).with_name("full-store-cannot-restart.py")
os.execv(sys.executable, [sys.executable, script_path, "--with-kills", *sys.argv[1:]])
