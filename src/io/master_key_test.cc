#include "io/master_key.h"

#include <absl/strings/escaping.h>

#include "base/testing/status_matchers.h"
#include "io/testing/master_keys.h"

namespace spillway::io {
namespace {

TEST(MasterKeys, AFileGivesTheSameKeyHoweverItWasSaved) {
  const std::string digits(64, 'a');
  const std::string id = master_keys("a").current_id();
  for (const std::string& text :
       {digits, digits + "\r\n", "\xEF\xBB\xBF" + digits + "\n\n", "\n " + digits + "\t\n",
        std::string(64, 'A') + "\n" + std::string(64, 'b')}) {
    EXPECT_EQ(must(MasterKeys::parse(text)).current_id(), id);
  }
  EXPECT_NE(master_keys("b").current_id(), id);
}

TEST(MasterKeys, WhatIsNoKeyIsRefusedAndNotShown) {
  const std::string digits(63, 'a');
  for (const std::string& text :
       {std::string("\n"), digits, digits + "aa", digits + "g", digits + "a\n" + digits}) {
    const Status refusal = MasterKeys::parse(text).status();
    EXPECT_CODE(refusal, Code::invalid_argument);
    EXPECT_EQ(refusal.message().find("aaaa"), std::string::npos);
  }
}

TEST(MasterKeys, AWrongKeyIsNeverTakenForDamageNorDamageForAWrongKey) {
  const Digest key = random_key();
  const std::string wrapped = master_keys("1").wrap(key, "use");
  EXPECT_EQ(must(master_keys("21").unwrap(wrapped, "use")), key);
  EXPECT_CODE(master_keys("2").unwrap(wrapped, "use"), Code::not_permitted);
  EXPECT_CODE(MasterKeys().unwrap(wrapped, "use"), Code::not_permitted);
  EXPECT_CODE(master_keys("1").unwrap(wrapped, "another use"), Code::corrupt);
  for (size_t byte = 0; byte < wrapped.size(); ++byte) {
    std::string damaged = wrapped;
    damaged[byte] ^= 1;
    EXPECT_CODE(master_keys("1").unwrap(damaged, "use"), Code::corrupt);
  }
  EXPECT_NE(master_keys("1").wrap(key, "use"), wrapped);
}

TEST(MasterKeySource, KeepsTheKeysThatItHasHad) {
  const Digest key = random_key();
  const auto source = fixed_master_key("1");
  const std::string wrapped = source->keys().wrap(key, "");
  source->adopt(master_keys("2"));
  EXPECT_EQ(MasterKeys::id_in(source->keys().wrap(key, "")), master_keys("2").current_id());
  EXPECT_EQ(must(source->keys().unwrap(wrapped, "")), key);
}

// A script has made these bytes, from the description in master_key.cc.
TEST(MasterKeys, TheStoredFormStaysReadable) {
  const std::string wrapped = absl::HexStringToBytes(
      "0175165640ba6066ca000102030405060708090a0b177e526375c14f11fb1f74e98e090606d6b68343dee432135198bd7aedea"
      "b479721e34711f2f0c0e77782e4e88b5f73cefca6c65");
  EXPECT_EQ(bytes_of(must(master_keys("1").unwrap(wrapped, "directory"))), std::string(32, 'k'));
}

}  // namespace
}  // namespace spillway::io
