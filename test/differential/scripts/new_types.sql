-- After ALTER TYPE, checks and defaults mean what they meant, or the change is refused.
CREATE TABLE a (amount int CHECK (amount <= '500'))
ALTER TABLE a ALTER amount TYPE text
ALTER TABLE a ALTER amount TYPE numeric
INSERT INTO a VALUES (499.5)
INSERT INTO a VALUES (500.5)
CREATE TABLE b (amount numeric CHECK (amount / 2 > 0) DEFAULT '2.5', code text CHECK (code < '5') DEFAULT '10')
ALTER TABLE b ALTER amount TYPE int
INSERT INTO b (amount) VALUES (1)
INSERT INTO b DEFAULT VALUES RETURNING *
ALTER TABLE b ALTER code TYPE int USING code::int
ALTER TABLE b ALTER code DROP DEFAULT, ALTER code TYPE int USING code::int
SET timezone = 'Asia/Tokyo'
CREATE TABLE c (at timestamp CHECK (at BETWEEN '2020-01-01 12:00' AND '2040-01-01'), ends timestamptz DEFAULT '2030-01-01 09:00' CHECK (ends > '2020-01-01 09:00'), CHECK (at < ends))
ALTER TABLE c ALTER at TYPE date, ALTER ends TYPE timestamp
INSERT INTO c VALUES ('2020-01-01')
INSERT INTO c VALUES ('2020-01-02') RETURNING *
INSERT INTO c VALUES (NULL, '2020-01-01 08:00')
SET timezone = 'UTC'
INSERT INTO c VALUES ('2020-01-02') RETURNING *
CREATE TABLE d (gone int, state varchar(10) DEFAULT 'open' CHECK (state IN ('open', 'closed') AND state LIKE '%e%' AND length(state) > 2), n smallint DEFAULT '7' CHECK (n IN ('7', 8, -9) OR n IS NULL), flag boolean DEFAULT 'yes')
ALTER TABLE d DROP gone, ALTER state TYPE text, ALTER n TYPE bigint, ALTER flag TYPE text
INSERT INTO d DEFAULT VALUES RETURNING *
INSERT INTO d VALUES ('other')
ALTER TABLE d ALTER state TYPE varchar(20), ALTER n TYPE numeric
INSERT INTO d DEFAULT VALUES RETURNING *
INSERT INTO d (n) VALUES (7.5)
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN ('a'::regclass, 'b'::regclass, 'c'::regclass, 'd'::regclass)
SELECT table_name, column_name, column_default::text FROM information_schema.columns WHERE table_schema = 'public'
