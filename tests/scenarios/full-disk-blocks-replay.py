"""Usage: full-disk-blocks-replay.py [--control]

Runs full-store-cannot-restart.py with a kill and the default checkpoint interval, so that each start must write page images again.
Requires root.
"""

import os
import sys
from pathlib import Path

script_path = Path(__file__).with_name("full-store-cannot-restart.py")
os.execv(sys.executable, [sys.executable, script_path, "--with-replay", *sys.argv[1:]])
