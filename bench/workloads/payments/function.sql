-- The yardstick's payment as one call.
CREATE OR REPLACE FUNCTION pay(payer bigint, number bigint, payee int, cents bigint, note text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO payment (wallet, id, merchant, amount, memo) VALUES (payer, number, payee, cents, note);
  UPDATE wallet SET balance = balance - cents WHERE id = payer;
  UPDATE merchant SET balance = balance + cents WHERE id = payee;
END$$;
