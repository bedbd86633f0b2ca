#include "pgwire/trunk/summary.h"

#include <gtest/gtest.h>

#include <random>

#include "pgwire/wire/replies.h"

namespace spillway::pgwire::trunk {
namespace {

std::string summary_of(Bytes replies) {
  std::string summary;
  put_summary(summary, replies);
  return summary;
}

TEST(Summary, ACommonMessageTakesOneByte) {
  using enum EmptyReply;
  using enum sql::TransactionStatus;
  Replies replies;
  size_t messages = 0;
  for (const EmptyReply reply : {close_complete, no_data, parse_complete}) {
    replies.empty_reply(reply);
    ++messages;
  }
  for (const sql::Completion& completion : std::initializer_list<sql::Completion>{{"BEGIN"},
                                                                                  {"INSERT 0", 1},
                                                                                  {"INSERT 0", 0},
                                                                                  {"UPDATE", 1},
                                                                                  {"UPDATE", 0},
                                                                                  {"DELETE", 1},
                                                                                  {"SELECT", 1},
                                                                                  {"SAVEPOINT"},
                                                                                  {"RELEASE"},
                                                                                  {"CALL"},
                                                                                  {"ROLLBACK"},
                                                                                  {"COMMIT"}}) {
    replies.command_complete(completion);
    ++messages;
  }
  for (const sql::TransactionStatus status : {idle, in_block, failed}) {
    replies.ready_for_query(status);
    ++messages;
  }
  EXPECT_EQ(summary_of(replies.bytes()).size(), messages);
  EXPECT_EQ(expand_summary(summary_of(replies.bytes())), replies.bytes());
}

TEST(Summary, SoDoesAStatementOfAnyDriver) {
  using enum EmptyReply;
  for (const std::vector<EmptyReply>& prelude : std::initializer_list<std::vector<EmptyReply>>{
           {bind_complete}, {bind_complete, no_data}, {parse_complete, bind_complete, no_data}}) {
    Replies replies;
    for (const EmptyReply reply : prelude) replies.empty_reply(reply);
    EXPECT_EQ(expand_summary(summary_of(replies.bytes())), replies.bytes());
    replies.command_complete({"UPDATE", 1});
    EXPECT_EQ(summary_of(replies.bytes()).size(), 1);
    EXPECT_EQ(expand_summary(summary_of(replies.bytes())), replies.bytes());
  }
}

TEST(Summary, LosesNothingWhereverTheRepliesAreCut) {
  Replies replies;
  replies.empty_reply(EmptyReply::bind_complete);
  replies.command_complete({"UPDATE", 2});
  replies.copy_data(std::string(300, '\0'));
  replies.command_complete({"COMMIT"});
  replies.ready_for_query(sql::TransactionStatus::idle);
  const Bytes all = replies.bytes();
  for (size_t cut = 0; cut <= all.size(); ++cut)
    ASSERT_EQ(expand_summary(summary_of(all.substr(0, cut)) + summary_of(all.substr(cut))), all) << cut;
}

TEST(Summary, ARowAndItsDescriptionAreShortAndSurviveAnyCutOrDamage) {
  using namespace std::string_literals;
  const std::string all = "2\0\0\0\4"s +
                          "T\0\0\0\32\0\1n\0\0\0\100\0\0\2\0\0\0\24\0\10\377\377\377\377\0\0"s +
                          "D\0\0\0\20\0\2\0\0\0\2ab\377\377\377\377"s;
  EXPECT_EQ(summary_of(all).size(), 18);
  for (size_t at = 0; at < all.size(); ++at) {
    ASSERT_EQ(expand_summary(summary_of(all.substr(0, at)) + summary_of(all.substr(at))), all) << at;
    for (const char byte : {'\0', '\1', '\377'}) {
      std::string damaged = all;
      damaged[at] = byte;
      ASSERT_EQ(expand_summary(summary_of(damaged)), damaged) << at;
    }
  }
}

TEST(Summary, AnyBytesComeBackAndNoneMakeItReadPastItsEnd) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::string bytes(random() % 300, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random() % 2 == 0 ? random() % 6 : random());
    ASSERT_EQ(expand_summary(summary_of(bytes)), bytes);
  }
  EXPECT_EQ(expand_summary("\x7f"), std::nullopt);
  EXPECT_EQ(expand_summary("\x81x"), std::nullopt);
}

}  // namespace
}  // namespace spillway::pgwire::trunk
