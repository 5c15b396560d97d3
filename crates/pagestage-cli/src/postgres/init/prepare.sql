-- Creates the tablespace, and in it a copy of template0. The server cannot move a database into the store.
SELECT format('CREATE TABLESPACE %I LOCATION %L', current_setting('pagestage.tablespace'), '')
WHERE NOT EXISTS (SELECT FROM pg_tablespace WHERE spcname = current_setting('pagestage.tablespace')) \gexec

-- An interrupted DROP DATABASE leaves one that refuses connections.
SET client_min_messages = warning;
DROP DATABASE IF EXISTS pagestage_init;
SELECT format('CREATE DATABASE pagestage_init TEMPLATE template0 TABLESPACE %I',
              current_setting('pagestage.tablespace')) \gexec
