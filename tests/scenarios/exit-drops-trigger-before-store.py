"""An exit's drop of a permanent table's trigger, default and constraint is visible before the store has it.

Usage: exit-drops-trigger-before-store.py [--control]. The control drops the function with a statement.
"""

import contextlib
import signal
import time

import psycopg
from restore_harness import IS_CONTROL, run_main, start_testbed

COUNT_OBJECTS = """SELECT (SELECT count(*) FROM pg_trigger WHERE tgrelid = 'kept'::regclass),
    (SELECT count(*) FROM pg_attrdef WHERE adrelid = 'kept'::regclass),
    (SELECT count(*) FROM pg_constraint WHERE conrelid = 'kept'::regclass),
    (SELECT count(*) FROM pg_policy WHERE polrelid = 'kept'::regclass)"""


def run_scenario():
    with start_testbed() as testbed:
        primary = testbed.create_server("primary").initialize("autovacuum = off")
        owner, reader = primary.open_connection(), primary.open_connection()
        owner.execute(
            """CREATE FUNCTION pg_temp.get_one() RETURNS int LANGUAGE sql AS 'SELECT 1';
            CREATE FUNCTION pg_temp.keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
            CREATE TABLE kept (id int DEFAULT pg_temp.get_one() CHECK (id >= pg_temp.get_one())) TABLESPACE pagestage;
            CREATE POLICY visible ON kept USING (id = pg_temp.get_one());
            CREATE TRIGGER audit BEFORE INSERT ON kept FOR EACH ROW EXECUTE FUNCTION pg_temp.keep_row()"""
        )
        before = reader.execute(COUNT_OBJECTS).fetchone()
        testbed.signal_store(signal.SIGKILL)
        if IS_CONTROL:
            owner.pgconn.send_query(b"DROP FUNCTION pg_temp.get_one, pg_temp.keep_row CASCADE")
        else:
            owner.close()
        time.sleep(2)
        reader.execute("SET statement_timeout = '2s'")
        during = before
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            during = reader.execute(COUNT_OBJECTS).fetchone()
        primary.destroy_machine()
        testbed.start_store()
        primary.restore_directory()
        after = primary.start_server().run_sql(COUNT_OBJECTS)[0]
        summary = (
            f"(triggers, defaults, constraints, policies): {before}, in the outage {during}, after the restore {after}"
        )
        return during != after, summary


run_main(run_scenario)
