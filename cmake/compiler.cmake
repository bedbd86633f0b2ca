# One set of flags for every target. CHECKs stay live in all builds, so there is no debug build.
# A sanitizer gains reports of bad memory accesses, undefined behaviour or races. It is off because it slows
# the program, by a factor that was not measured. Turn it on to test, as `make test` does
# (journal/build-time.md).
set(SPILLWAY_SANITIZER "" CACHE STRING "Empty, address (with undefined), thread, or fuzzer (with address)")
option(SPILLWAY_COMPILE_BY_FOLDER "Compile several files of a folder as one unit" ON)
option(SPILLWAY_WHOLE_PROGRAM "Optimise the program as a whole when it is linked. Without that it builds sooner" ON)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  message(FATAL_ERROR "Spillway needs Clang 19, not ${CMAKE_CXX_COMPILER}; see docs/guide/library.md")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

find_program(CCACHE ccache)
if(CCACHE)
  # With paths made relative to the checkout, one cache serves clones in any folder.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
  add_compile_options(-fmacro-prefix-map=../=)
endif()

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -Wimplicit-fallthrough
                    -gline-tables-only -fno-omit-frame-pointer -fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
add_link_options(-fuse-ld=lld-19 -Wl,--as-needed)

if(SPILLWAY_SANITIZER STREQUAL "fuzzer")
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

if(SPILLWAY_SANITIZER MATCHES "^(address|fuzzer)$")
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all)
  add_link_options(-fsanitize=address,undefined)
elseif(SPILLWAY_SANITIZER STREQUAL "thread")
  add_compile_options(-O1 -fsanitize=thread)
  # Linking as C leaves out its operator new, which would clash with that of src/sql/types/counted_heap.cc.
  # It still watches malloc.
  add_link_options(-fsanitize=thread --driver-mode=gcc -lstdc++ -lm)
elseif(SPILLWAY_SANITIZER STREQUAL "")
  add_compile_options(-O2 -DNDEBUG)
  # A payment crosses every layer, so the program is optimised as a whole when it is linked. The objects
  # hold machine code too, which spares the dozens of test programs that slow step.
  if(SPILLWAY_WHOLE_PROGRAM)
    set(SPILLWAY_WHOLE_PROGRAM_COMPILE_OPTIONS -flto=thin -ffat-lto-objects)
    set(SPILLWAY_WHOLE_PROGRAM_LINK_OPTIONS -flto=thin LINKER:--fat-lto-objects LINKER:--thinlto-jobs=all
                                            LINKER:--thinlto-cache-dir=${PROJECT_BINARY_DIR}/lto-cache)
  endif()
  # Without it, base/preload.h fetches a line only for reading, so one that is then written crosses between cores
  # twice. Processors that lack the instruction pass over it.
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
    list(APPEND SPILLWAY_WHOLE_PROGRAM_COMPILE_OPTIONS -mprfchw)
  endif()
else()
  message(FATAL_ERROR "SPILLWAY_SANITIZER must be empty, address, thread or fuzzer")
endif()
