# A keeper on the directory of its earlier term was said to be catching up for ever

## How it showed
Found by an independent test of replacements. It is rightly refused, but nothing said why.

## Cause
The primary logged only the first failure of a link, which was the restart. `status` showed the node's own view.

## Fix
Both say to empty the directory.

## Test
`test_status_names_a_keeper_that_is_back_on_the_directory_of_its_earlier_term`.
