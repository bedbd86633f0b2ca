spillway_library(log LINKS spillway_page TEST_LINKS spillway_page_testing)
# So that test/upgrade can link another in its place.
set_source_files_properties(keeper/control_file.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION TRUE)
