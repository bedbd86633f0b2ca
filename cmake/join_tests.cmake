# Writes the test files FILES into the one source UNIT. Messages still name the original file and line.
#
# Each file's unnamed namespace gets a namespace of its own inside it, so two files can both have a `Story` or a
# `limit`. In return, only code inside an unnamed namespace can use what is declared in one.
set(joined "")
foreach(file IN LISTS FILES)
  file(READ ${file} text)
  cmake_path(RELATIVE_PATH file BASE_DIRECTORY ${ROOT})
  string(MAKE_C_IDENTIFIER ${file} name)
  string(REPLACE "\nnamespace {\n" "\nnamespace { namespace ${name} {\n" text "${text}")
  string(REPLACE "\n}  // namespace\n" "\n}}  // namespace\n" text "${text}")
  string(APPEND joined "#line 1 \"${file}\"\n${text}\n")
endforeach()
file(WRITE ${UNIT} "${joined}")
