# An empty directory overruled a proof of age

## How it showed
Found by [an independent test of elections](log-six-finds-in-elections.md). The operator vouched for two keepers that lacked commits, and the candidate rightly refused them.
Then the third started on an empty directory, with no flag, and a primary served without those commits.

## Cause
A keeper that had lost its data ignored `--trust-disk`, so the candidate took its word as given.

## Fix
Such a keeper notes the word, still gets no vote from it, and shows it in its ballot. Overruling a proof takes the word for that directory too.

## Tests
`test_an_empty_directory_does_not_overrule_a_proof_of_age`, and `ElectionAmongFormerKeepers.AnEmptyDirectoryNeedsThatWordToo`.

## Cost, and what remains
A ballot has one more field. To give commits up, an empty node needs `--trust-disk` like the others.
While the third keeper is silent, `status` tells that the two are behind only after the word for them.
