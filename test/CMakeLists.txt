add_subdirectory(simulation)
add_subdirectory(fuzz)

add_executable(append_bad_redo operations/append_bad_redo.cc)
target_link_libraries(append_bad_redo PRIVATE spillway_cli)
