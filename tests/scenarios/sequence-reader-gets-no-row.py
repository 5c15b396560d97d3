"""Usage: sequence-reader-gets-no-row.py [--control]

On a primary, SELECT from a sequence runs beside ALTER SEQUENCE. It must return one row. --control calls setval instead.
Requires root.
"""

import collections
import re
import threading

from disks_harness import *

DURATION_SECONDS = 12


def run_case(testbed):
    server = testbed.create_server(testbed.create_store().start_nodes()).initialize()
    server.run_sql("CREATE DATABASE stored TABLESPACE pagestage")
    server.run_sql("CREATE SEQUENCE numbers", database="stored")
    outcomes, deadline = collections.Counter(), time.time() + DURATION_SECONDS

    def read_sequence():
        with server.open_connection("stored") as connection:
            while time.time() < deadline:
                try:
                    outcomes[f"{len(connection.execute('SELECT last_value FROM numbers').fetchall())} rows"] += 1
                except psycopg.Error as error:
                    outcomes[f"{error.sqlstate} " + re.sub(r"\d+", "N", str(error))[:70]] += 1

    readers = [threading.Thread(target=read_sequence) for _ in range(2)]
    for reader in readers:
        reader.start()
    change_count = 0
    with server.open_connection("stored") as connection:
        while time.time() < deadline:
            connection.execute("SELECT setval('numbers', 5)" if IS_CONTROL else "ALTER SEQUENCE numbers RESTART 5")
            change_count += 1
            time.sleep(0.005)
    for reader in readers:
        reader.join()
    return set(outcomes) != {"1 rows"}, f"{change_count} changes; reads: {dict(outcomes)}"


run_scenario(run_case)
