add_library(unit_test_main OBJECT unit_test_main.cc)
target_link_libraries(unit_test_main PUBLIC GTest::gmock)

add_subdirectory(simulation)
add_subdirectory(fuzz)
add_subdirectory(upgrade)

add_executable(append_bad_redo operations/append_bad_redo.cc)
target_link_libraries(append_bad_redo PRIVATE spillway_cli)

add_executable(without_io_uring without_io_uring.cc)
add_test(NAME io_test.epoll COMMAND without_io_uring $<TARGET_FILE:io_test> --gtest_brief=1)
