"""The shipped Prometheus configuration, alert rules and Grafana dashboard, against a real Prometheus."""

import json
import math
import re
import shutil
import time
from pathlib import Path
from urllib.parse import urlencode

import pytest
from harness import (
    SESSION_PROFILE,
    Site,
    assert_correct,
    create_directory,
    fetch_endpoint,
    poll_until,
    run_tool,
    spawn_logged,
    wait_until,
)
from harness.processes import BIN_DIRECTORY

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"
# An address outside the loopback range makes the endpoints require TLS, as they do in production.
HOST = "10.0.3.1"
STANDBY_ADDRESS, AGENT_ADDRESS, PROMETHEUS_ADDRESS = f"{HOST}:7402", f"{HOST}:7403", "127.0.0.1:9090"


def start_prometheus(root):
    """Uses the shipped configuration, with the two lists of targets filled in and a shorter interval."""
    directory = create_directory(root / "prometheus")
    (directory / "monitor").symlink_to(root / "site/monitor")
    shutil.copy(DEPLOY_DIRECTORY / "prometheus/alerts.yml", directory)
    config = (DEPLOY_DIRECTORY / "prometheus/prometheus.yml").read_text().replace("15s", "1s")
    for address in [STANDBY_ADDRESS, AGENT_ADDRESS]:
        config = config.replace("targets: []", f"targets: ['{address}']", 1)
    (directory / "prometheus.yml").write_text("global: {evaluation_interval: 1s}\n" + config)
    program = BIN_DIRECTORY.parents[1] / "prometheus/bin/prometheus"
    spawn_logged(root / "prometheus.log", program, f"--web.listen-address={PROMETHEUS_ADDRESS}", cwd=directory)


def call_api(path, **parameters):
    """Returns None if Prometheus is not running yet, or rejects the request."""
    body = fetch_endpoint(PROMETHEUS_ADDRESS, f"api/v1/{path}?{urlencode(parameters)}", 30)
    return body and json.loads(body)["data"]


def list_samples(expression):
    """Returns the numbers that Grafana would plot for the last five minutes."""
    expression = expression.replace("$__rate_interval", "1m").replace("$__range", "5m")
    data = call_api("query_range", query=expression, start=time.time() - 300, end=time.time(), step=1)
    values = [float(value) for series in (data["result"] if data else []) for _, value in series["values"]]
    return [value for value in values if math.isfinite(value)]


def get_latest_sample(expression):
    data = call_api("query", query=expression)
    return float(data["result"][0]["value"][1]) if data and data["result"] else None


def list_empty_queries():
    panels = json.loads((DEPLOY_DIRECTORY / "grafana/night.json").read_text())["panels"]
    expressions = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    assert len(expressions) > 20
    return [expression for expression in expressions if not list_samples(expression)]


@pytest.mark.duration(80)
def test_dashboard_and_alerts_work_with_prometheus(testbed):
    """Each query of the dashboard has samples after a rebuild, each alert rule can be evaluated, and lag alerts."""
    run_tool("ip", "address", "add", f"{HOST}/32", "dev", "lo")
    site = Site(testbed.root, host=HOST)
    site.start_store()
    settings = {"pagestage.monitoring_address": site.get_monitoring_address("compute-0")}
    client = site.get_client("compute-0")
    primary = testbed.start_primary(client, SESSION_PROFILE, settings | {"pagestage.page_cache_size": "4MB"})
    standby = testbed.create_server("standby", site.get_client("standby-0"), SESSION_PROFILE).restore_standby(primary)
    standby.append_settings({"pagestage.monitoring_address": STANDBY_ADDRESS}).start_server()
    repository = f"file://{create_directory(testbed.root / 'repository')}"
    client.spawn_command(
        *("backup", "run", "--database", 0, "--repository", repository, "--monitoring-address", AGENT_ADDRESS)
    )
    start_prometheus(testbed.root)
    wait_until(lambda: get_latest_sample("sum(up)") == 6, 90, "Prometheus scrapes three nodes and three clients")

    primary.run_sql(
        "CREATE TABLE items TABLESPACE pagestage AS"
        " SELECT id, repeat(md5(id::text), 6) AS label FROM generate_series(1, 200000) id",
        "CHECKPOINT",
        "SELECT count(*) FROM items",
        """CREATE FUNCTION wait_for_lock(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
           AS 'BEGIN IF id = 200000 THEN PERFORM pg_advisory_xact_lock(1); END IF; RETURN id; END'""",
    )
    with primary.open_connection() as lock_holder:
        lock_holder.execute("SELECT pg_advisory_lock(1)")
        build = primary.spawn_statement("CREATE INDEX ON items (wait_for_lock(id))")
        wait_until(lambda: get_latest_sample("count(pagestage_build_size_bytes)"), 90, "the build is scraped")
    build.result(90)

    poll_until(lambda: not list_empty_queries(), 60, 1)
    empty_queries = list_empty_queries()
    assert_correct(not empty_queries, f"the queries without samples are {empty_queries}")

    table_bytes = primary.query_value("SELECT pg_relation_size('items')")
    for name, minimum in {
        "page_bytes": table_bytes,
        "stored_bytes": 200000 * 16,
        "appended_bytes_total": 200000 * 16,
        "foreground_read_pages_total": table_bytes / 8192 / 4,
        "background_read_pages_total": table_bytes / 8192 / 4,
    }.items():
        expression = f'sum(pagestage_store_database_{name}{{database="0"}}) >= {minimum}'
        assert_correct(poll_until(lambda query=expression: get_latest_sample(query), 30, 0.5), expression)

    paths = [DEPLOY_DIRECTORY / "prometheus/alerts.yml", DEPLOY_DIRECTORY.parent / "docs/guide/monitoring.md"]
    pattern = r"pagestage_(?:standby|unarchived)_\w+"
    server_names = {name for path in paths for name in re.findall(pattern, path.read_text())}
    missing_names = server_names - set(call_api("metadata"))
    assert_correct(server_names and not missing_names, f"of {server_names}, no server exports {missing_names}")

    rules = [rule for group in call_api("rules")["groups"] for rule in group["rules"]]
    failed_rules = [(rule["name"], rule.get("lastError")) for rule in rules if rule["health"] != "ok"]
    assert_correct(rules and not failed_rules, f"of {len(rules)} alert rules, {failed_rules} failed")

    standby.run_sql("SELECT pg_wal_replay_pause()")
    primary.run_sql("DELETE FROM items WHERE id = 1")
    alert = 'ALERTS{alertname="PagestageStandbyLagging", instance="compute-0"}'
    assert_correct(poll_until(lambda: get_latest_sample(alert), 180, 1), f"a paused standby raises {alert}")
