CREATE EXTENSION pageinspect;
CREATE EXTENSION postgis;
CREATE EXTENSION vector;

CREATE TABLE places (
    id int PRIMARY KEY, code bigint, rank int, location geometry, embedding vector(4),
    counter int, summarized int, description text STORAGE EXTERNAL
) WITH (fillfactor = 70, parallel_workers = 2);
CREATE TABLE regions (LIKE places INCLUDING ALL) PARTITION BY HASH (id);
CREATE TABLE regions_0 PARTITION OF regions FOR VALUES WITH (MODULUS 2, REMAINDER 0) WITH (fillfactor = 70);
CREATE TABLE regions_1 PARTITION OF regions FOR VALUES WITH (MODULUS 2, REMAINDER 1) WITH (fillfactor = 70);

CREATE FUNCTION generate_rows(first_id int, last_id int) RETURNS SETOF places LANGUAGE sql AS $$
    SELECT id, id::bigint << 32, abs(id), ST_MakePoint(random(), random()),
           ARRAY[random(), random(), random(), random()]::vector(4), 0, 0, NULL
    FROM generate_series(first_id, last_id) AS id
$$;

CREATE PROCEDURE change_row(target regclass, row_id int, action int) LANGUAGE plpgsql AS $$
DECLARE
    update_row text := format('UPDATE %s SET %%s WHERE id = %s;', target, row_id);
    upsert_row text := format('INSERT INTO %s AS old SELECT * FROM generate_rows(%s, %2$s)
        ON CONFLICT (id) DO UPDATE SET counter = old.counter + 1;', target, row_id);
    hot_update text := format(update_row, 'counter = counter + 1');
    key_update text := format(update_row, 'code = code + 1, rank = rank + 1,
        (location, embedding) = (SELECT location, embedding FROM generate_rows(0, 0))');
BEGIN
    EXECUTE CASE action % 9
        WHEN 0 THEN key_update
        WHEN 1 THEN hot_update
        -- The visible version is not the root of its chain.
        WHEN 2 THEN key_update || hot_update
        WHEN 3 THEN format('DELETE FROM %s WHERE id = %s', target, row_id)
        WHEN 4 THEN upsert_row
        -- A HOT update that inserts into the BRIN index.
        WHEN 5 THEN format(update_row, 'summarized = summarized + 1')
        WHEN 6 THEN upsert_row || format(update_row, 'description = repeat(random()::text, 200)')
        -- Some access methods do not store nulls.
        WHEN 7 THEN format(update_row, 'location = NULL, embedding = NULL')
        -- A new chain with the same keys.
        WHEN 8 THEN format('WITH old AS (DELETE FROM %s WHERE id = %s RETURNING *)
            INSERT INTO %1$s SELECT * FROM old', target, row_id)
    END;
END $$;

-- Each row gets a subtransaction. More than 64 overflow the snapshots of other sessions.
CREATE PROCEDURE change_rows(target regclass, first_id int, last_id int, first_action int)
LANGUAGE plpgsql AS $$
BEGIN
    FOR row_id IN first_id..last_id LOOP
        BEGIN
            CALL change_row(target, row_id, first_action + row_id - first_id);
            IF (row_id + first_action) % 11 = 0 THEN
                RAISE division_by_zero;
            END IF;
        EXCEPTION WHEN division_by_zero THEN NULL;
        END;
    END LOOP;
END $$;
