# What `make test` costs

**In short.** Most of the compiler's time went into parsing the same headers again for every small file. Each folder is
now compiled, and checked by clang-tidy, as one unit. Later, [large folders were split and the tests joined too](quick-tests.md#units).

## Problem and options

A cold `make test` took 105 to 137 CPU-minutes, and had to fit a machine with 2 cores. It compiles 470 small files three
times, and runs clang-tidy on most of them. Linking is 3 s of a build. Of the 2.4 s that a typical file took, 2.0 s were
parsing and instantiating headers, the same ones each time.

| Option | Measured | |
|---|---|---|
| Precompile the library headers | 2.4 s to 1.4 s a file | Templates are still instantiated in each file, and ccache must be told to look away |
| **Compile each folder as one unit** | 25 files: 8 s, against 2.4 s each | Six private names clashed, and were changed |
| clang-tidy 22, which skips library headers | 5.2 s to 2.4 s a file | A second LLVM, which only Debian's security archive has |
| clang-tidy with delayed template parsing | 5.2 s to 3.9 s | Deprecated |
| **clang-tidy on a folder at a time** | 15 files: 8 s, against 5.5 s each | Some checks see only the main file |

A unit hides a missing include, an unused constant and an unused using-declaration. So `tools/tidy` still parses every
file by itself, for those alone (2.3 s each). Planted mistakes showed that each pass reports its share. Tests are
compiled file by file, since nothing else would check them so. Sanitizer builds leave out the benchmarks and the
program, which no test ran there.

## On 2 cores

At `62e62db`, which compiles by folder but still ran clang-tidy by file. An ordinary user on a fresh Debian 12, with no
compiler cache, on two cores of a Xeon VM that other work shared. Everything passed, in **53 minutes** and 97
CPU-minutes.

| Minutes on the clock | Build | Tests |
|---|---|---|
| Optimised | 6.3 | 2.6, and 8.6 with real clusters |
| ASan and UBSan | 8.3 | 3.2 |
| TSan | 5.8 | 6.2 |
| clang-tidy | 12.0 | |

Compiling went from about 920 to about 350 CPU-seconds for the program itself (the first figure is 2.4 s times its
files), but the whole fell by less than was hoped: tests and clang-tidy are now most of it. clang-tidy by folder took
21.5 CPU-minutes on a later and larger tree, against 23.8, since the pass by file remains.

A second run, on a later commit, was stopped before TSan. The cluster tests took 8.9 minutes, and ASan 7.8 and 5.3. It
found a test that assumed core 0, and a fuzzer and a benchmark that no longer compiled.

Not tried: `-O0` for tests. The linker may pick their copies of inline functions, and the simulation would slow down.

A wrong guess: that `make` alone needs no sanitizer package. The tasks include its headers in every build, and a fresh
machine showed it.
