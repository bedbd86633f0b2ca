-- Two transactions, which count as one: a client places an order, and settles the one that it placed ten orders earlier.
\set step :step + 1
\set request abs(:random_seed % 900000) * 10000000000000 + :client_id * 1000000000 + :step
\set payer random(0, :ids - 1)
\set payee abs(hash(:request) % :ids)
\set amount 1 + :request % 20000
\startpipeline
BEGIN;
INSERT INTO payment_order (request_key, payer, payee, amount) VALUES (md5(:request::text), md5(:payer::text), md5(:payee::text), :amount);
UPDATE party SET balance = balance - :amount WHERE iban = md5(:payer::text);
COMMIT;
\endpipeline
\if :step > 10
  \set request :request - 10
  \set payee abs(hash(:request) % :ids)
  BEGIN;
  UPDATE payment_order SET state = 'settled', bank_reference = gen_random_uuid()
    WHERE request_key = md5(:request::text) AND state = 'pending' RETURNING amount \gset
  \set ok CASE WHEN :amount = 1 + :request % 20000 THEN 1 ELSE :WRONG_order_for_the_request END
  \startpipeline
  UPDATE party SET balance = balance + :amount WHERE iban = md5(:payee::text);
  COMMIT;
  \endpipeline
\endif
