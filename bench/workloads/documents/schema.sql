-- Rows of 2 to 20 KB. A body is the digest of its seed, many times over.
CREATE TABLE document (
  id      bigint PRIMARY KEY,
  version bigint NOT NULL,
  seed    bigint NOT NULL,
  body    text   NOT NULL);
