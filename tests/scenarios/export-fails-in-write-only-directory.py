"""`relation export` into a directory without read permission replaces its output, and then exits with 1.

--control gives the directory read permission.
"""

from primary_harness import *


def main(is_control):
    with start_store() as root:
        cluster, input_path, output_directory = root / "cluster", root / "pages", root / "upload"
        run_program("pagestage", "cluster", "up", "--dir", cluster, "--compute-nodes", 1)
        input_path.write_bytes(os.urandom(8192 * 10))
        selector = ["--cluster", cluster, "--database", 0, "--relation", 1]
        run_program("pagestage", "build", "import", *selector, input_path)
        output_directory.mkdir()
        output_path = output_directory / "pages"
        output_path.write_bytes(b"previous")
        shutil.chown(output_path, "nobody")
        output_directory.chmod(0o777 if is_control else 0o733)
        result = run_program("pagestage", "relation", "export", *selector, "--output", output_path, check=False)
        if result.returncode == 2:
            raise HarnessError(result.stderr)
        is_replaced = output_path.read_bytes() == input_path.read_bytes()
        return (
            result.returncode != 0,
            f"exit code {result.returncode}; output replaced: {is_replaced}; {result.stderr.strip()}",
        )


run_main(main)
