# What does it take to add a type?

## The problem

What a type does was spread over nine switches in seven files: for text in and out, binary in and out, modifiers, comparing,
keys and rows. Most ended in a `default:` that treated the value as a string. A new type would therefore have compiled,
and been stored in an index in the order of its bytes. That mistake shows only when a range scan misses rows, and by then
it is on disk.

## The options

- **List every type in every switch.** The compiler would then complain, but a type would still lie in seven files.
- **An abstract class with pure virtual methods.** Types share their parts in several ways: `date` orders like an integer
  and prints like no other type, and `varchar` prints like `text` and has a modifier like `char`. That is a poor fit for
  one line of inheritance.
- **A constant struct of functions for each type.** We chose this; the others were not built.

A struct of function *pointers* would have had the old fault, since an initializer may leave members out. So the members
are references, which cannot be left out, and the plain facts are wrapped in `Required`, which has no default. The one
switch that remains, from a `TypeId` to its descriptor, has no `default:`, and the list of all types is computed from it.

Comparing, making a key and skipping a key are one `TypeOrder`, since they are only right together. There is no hash
function: groups and joins hash the key, so they cannot disagree with the order.

A unit test demands samples of every type that can be a column, and checks its keys against its comparisons. The compiler
can see that a function is there, but only that test can see that it is the right one.

Casts, operators and aggregates are not in the descriptor. They concern pairs of types, and a missing one is an error
that the user sees at once.
