#include "storage/extents/page_history.h"

#include "base/testing/status_matchers.h"
#include "storage/extents/redo_buffer.h"
#include "storage/testing/page_model.h"

namespace spillway::storage {
namespace {

constexpr PageId id{3};

// One page's redo, cut into a buffer for each flush.
class PageHistoryTest : public testing::Test {
 protected:
  void add_buffer(size_t records) {
    RedoBuffer& buffer =
        *buffers_.emplace_back(std::make_unique<RedoBuffer>(Layout::tiny(), model_.end(), memory_));
    for (size_t added = 0; added < records; ++added) {
      const Lsn start = model_.end();
      const std::string group = model_.change(id);
      const page::Record record = page::RecordReader(group, start).next().value();
      buffer.add(raw(id), record, record.previous);
    }
  }

  Status build_from(std::initializer_list<size_t> newest_first) {
    history_.start(id);
    for (const size_t buffer : newest_first) buffers_[buffer]->collect(raw(id), history_);
    return history_.build(max_lsn, page_);
  }

  PageModel model_{1};
  uint64_t memory_ = 0;
  std::vector<std::unique_ptr<RedoBuffer>> buffers_;
  PageHistory history_;
  page::Page page_;
};

TEST_F(PageHistoryTest, AFragmentThatIsLeftOutIsNoticed) {
  for (int flush = 0; flush < 3; ++flush) add_buffer(200);
  EXPECT_OK(build_from({2, 1, 0}));
  EXPECT_EQ(page_.lsn(), model_.version(id));

  for (const size_t older : {0, 1}) {
    ASSERT_OK(build_from({2, older}));
    EXPECT_CODE(page_.expect(id, model_.version(id)), Code::corrupt);
  }
}

TEST_F(PageHistoryTest, BuffersGiveBackAllTheMemoryThatTheyCounted) {
  add_buffer(2000);
  buffers_[0]->set_image(raw(id), model_.pages().at(id));
  EXPECT_GT(memory_, 2 * page::page_bytes);
  buffers_.clear();
  EXPECT_EQ(memory_, 0);
}

// Found by fuzzing: a merge would have written an image that nobody can read.
TEST_F(PageHistoryTest, AFragmentWithoutRecordsMakesNoPage) {
  history_.start(id);
  history_.add_older({FragmentKind::formatted_redo, ""});
  EXPECT_CODE(history_.build(max_lsn, page_), Code::corrupt);
}

}  // namespace
}  // namespace spillway::storage
