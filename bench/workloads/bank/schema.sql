-- A ledger as an application framework would make it: generated keys, and an index for each question.
CREATE TABLE account (
  id      bigint PRIMARY KEY,
  number  text   NOT NULL UNIQUE,
  balance bigint NOT NULL CHECK (balance >= 0),
  profile text   NOT NULL,
  changed timestamptz NOT NULL DEFAULT now());

CREATE TABLE transfer (
  id        bigserial   PRIMARY KEY,
  reference uuid        NOT NULL UNIQUE DEFAULT gen_random_uuid(),
  source    bigint      NOT NULL,
  target    bigint      NOT NULL,
  amount    bigint      NOT NULL CHECK (amount >= 0),
  posted_at timestamptz NOT NULL DEFAULT now(),
  memo      text        NOT NULL DEFAULT repeat('m', 100));
CREATE INDEX ON transfer (source, posted_at);
CREATE INDEX ON transfer (target);
CREATE INDEX ON transfer (posted_at);

CREATE TABLE turnover (
  account bigint NOT NULL,
  day     int    NOT NULL,
  entries bigint NOT NULL,
  total   bigint NOT NULL,
  PRIMARY KEY (account, day));

CREATE TABLE outbox (id bigserial PRIMARY KEY, account bigint NOT NULL, body text NOT NULL);
