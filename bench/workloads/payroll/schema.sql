-- Companies pay people wages, and people pay companies.
CREATE TABLE company (id int PRIMARY KEY, balance bigint NOT NULL, address text NOT NULL);
CREATE TABLE person (id bigint PRIMARY KEY, balance bigint NOT NULL, last_memo text NOT NULL, profile text NOT NULL);
CREATE TABLE entry (
  person  bigint NOT NULL,
  id      bigint NOT NULL,
  company int    NOT NULL,
  amount  bigint NOT NULL,
  memo    text   NOT NULL,
  PRIMARY KEY (person, id));

CREATE FUNCTION pay_bonuses(payer int, number bigint, people bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE payee bigint;
BEGIN
  FOREACH payee IN ARRAY people LOOP
    UPDATE person SET balance = balance + 2 WHERE id = payee;
    INSERT INTO entry VALUES (payee, number, payer, 2, 'bonus');
  END LOOP;
  UPDATE company SET balance = balance - 2 * cardinality(people) WHERE id = payer;
END$$;
