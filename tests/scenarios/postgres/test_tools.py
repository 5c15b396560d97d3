"""Programs of other projects, used as with any PostgreSQL server."""

from harness import SESSION_PROFILE, assert_correct, run_tool

NODE_COUNT = 2000


def format_map():
    """Returns an OpenStreetMap file with cafes on a line, and a road through each pair of them."""
    nodes = "".join(
        f'<node id="{node_id}" version="1" lat="50" lon="{node_id / 1000}">'
        f'<tag k="amenity" v="cafe"/><tag k="table_count" v="{node_id}"/></node>'
        for node_id in range(1, NODE_COUNT + 1)
    )
    ways = "".join(
        f'<way id="{way_id}" version="1"><nd ref="{2 * way_id - 1}"/><nd ref="{2 * way_id}"/>'
        '<tag k="highway" v="residential"/><tag k="lit" v="yes"/></way>'
        for way_id in range(1, NODE_COUNT // 2 + 1)
    )
    return f'<osm version="0.6">{nodes}{ways}</osm>'


def test_osm2pgsql_imports_with_hstore(testbed, small_log_cluster):
    """An import into a database in the store keeps all features and their tags, and its indexes find them."""
    primary = testbed.start_primary(small_log_cluster, SESSION_PROFILE)
    primary.run_sql("CREATE DATABASE gis TABLESPACE pagestage")
    primary.run_sql("CREATE EXTENSION postgis", "CREATE EXTENSION hstore", database="gis")
    map_path = primary.directory / "map.osm"
    map_path.write_text(format_map())
    connection = ["--host", primary.directory, "--username", "postgres", "--database", "gis"]
    run_tool("osm2pgsql", "--hstore", "--hstore-add-index", "--slim", "--number-processes=2", *connection, map_path)

    counts = primary.run_sql(
        "SET enable_seqscan = off",
        """SELECT (SELECT count(*) FROM planet_osm_point WHERE way && ST_TileEnvelope(0, 0, 0)),
                  (SELECT count(*) FROM planet_osm_point WHERE tags @> 'table_count=>7' AND osm_id = 7),
                  (SELECT count(*) FROM planet_osm_line WHERE tags @> 'lit=>yes')""",
        database="gis",
    )
    assert_correct(counts == [(NODE_COUNT, 1, NODE_COUNT // 2)], f"the import has counts={counts}")
