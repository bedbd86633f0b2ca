SELECT 'money was made or lost' FROM account HAVING sum(balance - :opening) <> 0;
SELECT 'the accounts differ from the transfers'
  WHERE (SELECT sum(id * (balance - :opening)) FROM account) <> (SELECT sum((target - source) * amount) FROM transfer);
SELECT 'an upsert was half applied' FROM turnover HAVING sum(total) <> 5 * sum(entries);
