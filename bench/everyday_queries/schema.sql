-- A ledger with {rows} payments. A few merchants and states are far more common than the others.
CREATE TABLE currency (code text PRIMARY KEY, name text NOT NULL, digits int NOT NULL);
CREATE TABLE customer (id bigint PRIMARY KEY, email varchar(100) NOT NULL, name text NOT NULL, country text NOT NULL,
  joined date NOT NULL, referrer bigint);
CREATE TABLE account (id bigint PRIMARY KEY, customer bigint NOT NULL, currency text NOT NULL, balance bigint NOT NULL,
  frozen boolean NOT NULL, closed timestamptz);
CREATE TABLE merchant (id int PRIMARY KEY, name text NOT NULL, category int NOT NULL);
CREATE TABLE payment (id bigint PRIMARY KEY, source bigint NOT NULL, target bigint NOT NULL, merchant int,
  cents bigint NOT NULL, state text NOT NULL, made timestamp NOT NULL, due timestamptz NOT NULL, sent boolean NOT NULL,
  reference text NOT NULL, tries int NOT NULL);
CREATE TABLE entry (account bigint, number bigint, payment bigint NOT NULL, cents bigint NOT NULL, day date NOT NULL,
  PRIMARY KEY (account, number));
CREATE TABLE refund (id bigint PRIMARY KEY, payment bigint NOT NULL, cents bigint NOT NULL, reason text NOT NULL);
CREATE TABLE dispute (payment bigint NOT NULL, opened date NOT NULL);
INSERT INTO currency VALUES ('EUR', 'Euro', 2), ('USD', 'Dollar', 2), ('JPY', 'Yen', 0), ('CHF', 'Franc', 2);
INSERT INTO customer SELECT i, 'user' || i || '@example.com', md5(i::text), 'C' || i % 37, date '2015-01-01' + i % 3001,
  CASE WHEN i % 3 = 0 THEN i / 7 + 1 END FROM generate_series(1, {rows} / 20) i;
INSERT INTO account SELECT i, (i + 1) / 2, CASE WHEN i % 1009 = 0 THEN 'CHF' WHEN i % 5 = 0 THEN 'USD' ELSE 'EUR' END,
  i::bigint * 7919 % 100003, i % 4999 = 0, CASE WHEN i % 53 = 0 THEN timestamptz '2020-06-01Z' END
  FROM generate_series(1, {rows} / 10) i;
INSERT INTO merchant SELECT i, 'Shop ' || i, i % 199 FROM generate_series(1, 20000) i;
INSERT INTO payment SELECT i, i::bigint * 7919 % ({rows} / 10 - 11) + 1, i::bigint * 104729 % ({rows} / 10 - 3) + 1,
  CASE WHEN i % 7 = 0 THEN 1 WHEN i % 11 <> 0 THEN i::bigint * 31 % 19997 + 2 END, i::bigint * 613 % 99991,
  CASE WHEN i > {rows} - 3000 THEN 'new' WHEN i % 997 = 0 THEN 'failed' ELSE 'done' END,
  timestamp '2020-01-01' + i::bigint * 1000000 / {rows} * interval '30 s',
  timestamptz '2020-01-02Z' + i::bigint * 1000000 / {rows} * interval '30 s', i < {rows} - 50, md5(i::text), 0
  FROM generate_series(1, {rows}) i;
INSERT INTO entry SELECT (i - 1) / 10 + 1, (i - 1) % 10, i::bigint * 7919 % {rows} + 1, i % 2003 - 1000,
  date '2020-01-01' + i % 349 FROM generate_series(1, {rows}) i;
INSERT INTO refund SELECT i, i * 97, i % 5000, 'reason ' || i % 7 FROM generate_series(1, {rows} / 100) i;
INSERT INTO dispute SELECT i * 1999, date '2020-01-01' + i % 300 FROM generate_series(1, {rows} / 2000) i;
CREATE UNIQUE INDEX ON customer (email);
CREATE INDEX ON customer (lower(name));
CREATE INDEX ON customer (referrer);
CREATE INDEX ON account (customer);
CREATE INDEX ON payment (state, due);
CREATE INDEX ON payment (source, made);
CREATE INDEX ON payment (target, made);
CREATE INDEX ON payment (merchant);
CREATE INDEX ON payment (made);
CREATE INDEX ON payment (sent, id);
CREATE INDEX ON payment (cents) WHERE state = 'failed';
CREATE UNIQUE INDEX ON payment (reference);
CREATE INDEX ON entry (payment);
CREATE INDEX ON entry (day);
CREATE INDEX ON refund (payment);
CREATE VIEW account_total AS SELECT account, sum(cents) AS cents, count(*) AS entries FROM entry GROUP BY account;
CREATE VIEW movement AS SELECT id, source AS account, -cents AS cents, made FROM payment
  UNION ALL SELECT id, target, cents, made FROM payment;
CREATE VIEW running_total AS SELECT account, number, sum(cents) OVER (PARTITION BY account ORDER BY number) AS cents FROM entry;
CREATE VIEW last_entry AS SELECT DISTINCT ON (account) account, number, cents FROM entry ORDER BY account, number DESC;
-- Half of the postings belong to a few hundred accounts, and one tenant has most of them.
CREATE TABLE posting (id bigint PRIMARY KEY, tenant int NOT NULL, account bigint NOT NULL, amount numeric(18, 2) NOT NULL,
  kind varchar(10) NOT NULL, booked timestamptz NOT NULL, deleted timestamptz, details jsonb NOT NULL);
INSERT INTO posting SELECT i, 200 / (i::bigint * 37 % 200 + 1), power({rows} / 10.0::float8, i::bigint * 7919 % 100003 / 100003.0::float8),
  (i::bigint * 613 % 99991 - 50000) / 100.0, CASE WHEN i % 5003 = 0 THEN 'reversal' WHEN i % 9 = 0 THEN 'fee' ELSE 'transfer' END,
  timestamptz '2020-01-01Z' + i::bigint * 1000000 / {rows} * interval '30 s', CASE WHEN i % 101 = 0 THEN timestamptz '2021-01-01Z' END,
  jsonb_build_object('order', 'o' || i / 2, 'channel', 'c' || i % 4) FROM generate_series(1, {rows}) i;
CREATE INDEX ON posting (account, booked, id);
CREATE INDEX ON posting (tenant, booked) WHERE deleted IS NULL;
CREATE INDEX ON posting (kind);
CREATE INDEX ON posting ((details ->> 'order'));
CREATE TABLE audit (id bigint, at timestamptz, actor int NOT NULL, payment bigint NOT NULL, PRIMARY KEY (id, at)) PARTITION BY RANGE (at);
CREATE TABLE audit_1 PARTITION OF audit FOR VALUES FROM ('2020-01-01Z') TO ('2020-04-01Z');
CREATE TABLE audit_2 PARTITION OF audit FOR VALUES FROM ('2020-04-01Z') TO ('2020-07-01Z');
CREATE TABLE audit_3 PARTITION OF audit FOR VALUES FROM ('2020-07-01Z') TO ('2020-10-01Z');
CREATE TABLE audit_4 PARTITION OF audit FOR VALUES FROM ('2020-10-01Z') TO ('2021-01-01Z');
INSERT INTO audit SELECT i, timestamptz '2020-01-01Z' + i::bigint * 1000000 / {rows} * interval '60 s', 5000 / (i % 4999 + 1), i * 2
  FROM generate_series(1, {rows} / 2) i;
CREATE INDEX ON audit (at);
CREATE INDEX ON audit (payment);
CREATE VIEW live_posting AS SELECT * FROM posting WHERE deleted IS NULL;
CREATE VIEW owned_posting AS SELECT p.*, a.customer, a.currency FROM live_posting p JOIN account a ON a.id = p.account;
CREATE VIEW customer_total AS SELECT customer, currency, sum(amount) AS amount FROM owned_posting GROUP BY 1, 2;
CREATE VIEW payment_page AS SELECT p.*, m.name AS shop, coalesce(r.cents, 0) AS refunded, c.email FROM payment p
  LEFT JOIN merchant m ON m.id = p.merchant LEFT JOIN (SELECT payment, sum(cents) AS cents FROM refund GROUP BY 1) r ON r.payment = p.id
  LEFT JOIN (account a JOIN customer c ON c.id = a.customer) ON a.id = p.source;
VACUUM ANALYZE;
