-- Replaces the databases of initdb with copies of the current one, with the same OIDs and properties.
-- The OID 1663 is that of pg_default.
SET allow_system_table_mods = on;
SELECT format('ALTER DATABASE %I IS_TEMPLATE false', datname)
FROM pg_database WHERE oid IN (1, 4) AND datistemplate AND dattablespace = 1663 \gexec
SELECT format('DROP DATABASE %I', datname) FROM pg_database WHERE oid IN (1, 4, 5) AND dattablespace = 1663 \gexec
SELECT format('CREATE DATABASE %I TEMPLATE pagestage_init OID %s', name, id)
FROM (VALUES ('template1', 1), ('template0', 4), ('postgres', 5)) AS databases(name, id)
WHERE name NOT IN (SELECT datname FROM pg_database) \gexec

ALTER DATABASE template0 IS_TEMPLATE true ALLOW_CONNECTIONS false;
ALTER DATABASE template1 IS_TEMPLATE true;
UPDATE pg_database SET datcollversion = NULL WHERE datname = 'template0';
REVOKE CREATE, TEMPORARY ON DATABASE template0, template1 FROM PUBLIC;
COMMENT ON DATABASE template0 IS 'unmodifiable empty database';
COMMENT ON DATABASE template1 IS 'default template for new databases';
COMMENT ON DATABASE postgres IS 'default administrative connection database';

\connect template1
SET client_min_messages = warning;
CREATE EXTENSION IF NOT EXISTS pagestage;
\connect postgres
SET client_min_messages = warning;
CREATE EXTENSION IF NOT EXISTS pagestage;
DROP DATABASE pagestage_init;
