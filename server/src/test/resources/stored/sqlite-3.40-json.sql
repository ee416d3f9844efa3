-- The sqlite3 shell of 3.40.1 made sqlite-3.40-json.db from this. Later versions round 2.675 down.
CREATE TABLE indexed (n, j, s AS (json_array(j)) STORED);
CREATE INDEX by_s ON indexed (s);
INSERT INTO indexed VALUES (1, json('[1]'));

-- Nothing rests on this stored column.
CREATE TABLE beside (n, j, s AS (json_array(j)) STORED);
CREATE INDEX some ON beside (n) WHERE n > 0;
INSERT INTO beside VALUES (1, json('[1]'));

-- No input of this one is JSON.
CREATE TABLE older (name, price, other, s AS (json_array(name, round(price, 2))) STORED);
CREATE INDEX by_older ON older (s);
INSERT INTO older VALUES ('tea', 2.675, '[1]');
