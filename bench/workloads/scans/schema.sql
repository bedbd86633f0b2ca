-- As the documents, but their bodies do not compress. A body is a piece of the noise, chosen by its seed.
CREATE TABLE noise (letters bytea NOT NULL);
INSERT INTO noise SELECT decode(string_agg(md5(n::text), ''), 'hex') FROM generate_series(1, 1540) AS n;
CREATE TABLE document (id bigint PRIMARY KEY, version bigint NOT NULL, seed bigint NOT NULL, body bytea NOT NULL);
