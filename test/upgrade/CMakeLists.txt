# spillway_next is the program with next_release.patch. Only the patched sources are compiled again, and the linker
# then takes them instead of the libraries' own.
if(NOT SPILLWAY_SANITIZER STREQUAL "")
  return()
endif()
set(patched base/formats.h base/release.cc log/keeper/control_file.cc)
list(TRANSFORM patched PREPEND ${PROJECT_SOURCE_DIR}/src/ OUTPUT_VARIABLE originals)
list(TRANSFORM patched PREPEND ${CMAKE_CURRENT_BINARY_DIR}/ OUTPUT_VARIABLE copies)
add_custom_command(OUTPUT ${copies} DEPENDS ${originals} next_release.patch VERBATIM
  COMMAND ${CMAKE_COMMAND} -E chdir ${PROJECT_SOURCE_DIR}/src cp --parents ${patched} ${CMAKE_CURRENT_BINARY_DIR}
  COMMAND patch --silent --no-backup-if-mismatch -p2 --input ${CMAKE_CURRENT_SOURCE_DIR}/next_release.patch)

add_executable(spillway_next ${PROJECT_SOURCE_DIR}/src/cli/main.cc ${copies})
target_include_directories(spillway_next BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_compile_definitions(spillway_next PRIVATE SPILLWAY_VERSION="${PROJECT_VERSION}+next")
target_link_libraries(spillway_next PRIVATE spillway_cli mimalloc)
