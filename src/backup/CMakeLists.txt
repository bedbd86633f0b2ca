find_package(CURL 7.88 REQUIRED)
find_package(pugixml REQUIRED)

spillway_library(backup LINKS spillway_storage CURL::libcurl pugixml::pugixml zstd
                        TEST_LINKS spillway_storage_testing)
