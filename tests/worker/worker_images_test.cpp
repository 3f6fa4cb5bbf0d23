#include "worker/worker_images.h"

#include <gmock/gmock.h>

namespace chunkwise::worker {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

class SizedImage final : public Image {
 public:
  explicit SizedImage(size_t size) : size_(size) {}
  std::string_view bytes() const override { return {}; }
  size_t size() const override { return size_; }
  Descriptor open_descriptor() const override { return {}; }

 private:
  size_t size_;
};

ImagePtr image_of(size_t size = 1 << 20) {
  return std::make_shared<SizedImage>(size);
}

TEST(WorkerImages, OnlySavedOnesOutlastAReset) {
  WorkerImages images;
  const ImagePtr saved = image_of();
  const ImagePtr newer = image_of();
  EXPECT_TRUE(images.save(saved));
  EXPECT_FALSE(images.add(saved, true));
  EXPECT_TRUE(images.add(newer, true));
  EXPECT_FALSE(images.add(newer, true));
  images.note_reset();
  EXPECT_TRUE(images.has(saved->id()));
  EXPECT_FALSE(images.has(newer->id()));
  EXPECT_TRUE(images.add(newer, true));
}

TEST(SentImages, ASuccessorSavesTheLiveOnesOfItsOwnTable) {
  SentImages sent;
  const ImagePtr first = image_of();
  const ImagePtr second = image_of();
  const ImagePtr others = image_of();
  sent.note(TableId(2), first);
  sent.note(TableId(2), first);
  sent.note(TableId(1), others);
  sent.note(TableId(3), others);
  sent.note(TableId(2), image_of());
  sent.note(TableId(2), second);
  EXPECT_THAT(sent.of(TableId(2)), UnorderedElementsAre(first, second));
  EXPECT_THAT(sent.of(TableId()), ElementsAre());
}

TEST(SentImages, AJobsOwnAreNeverSaved) {
  SentImages sent;
  const ImagePtr stored = image_of();
  const ImagePtr own = image_of();
  EXPECT_TRUE(sent.note(TableId(1), stored));
  EXPECT_FALSE(sent.note(TableId(), own));
  EXPECT_THAT(sent.of(TableId(1)), ElementsAre(stored));
  EXPECT_THAT(sent.of(TableId()), ElementsAre());
}

TEST(WorkerImages, SendingALiveOneAgainAndAgainCallsForANewWorker) {
  WorkerImages images;
  for (int turn = 0; turn < 1000; ++turn) {
    const ImagePtr brief = image_of();
    images.add(brief, true);
    images.note_reset();
    images.add(brief, true);
  }
  EXPECT_FALSE(images.should_save_more());
  const ImagePtr lasting = image_of();
  for (int turn = 0; turn < 1000; ++turn) {
    images.note_reset();
    images.add(lasting, true);
  }
  EXPECT_TRUE(images.should_save_more());
}

TEST(WorkerImages, DeletedFilesAreLetGoAndLargeOnesSooner) {
  WorkerImages images;
  ImagePtr small = image_of();
  ImagePtr large = image_of(1 << 30);
  ImagePtr newer = image_of();
  const uint64_t newer_id = newer->id();
  images.save(small);
  images.save(large);
  images.add(newer, true);
  newer.reset();
  EXPECT_THAT(images.remove_dead(), ElementsAre(newer_id));
  EXPECT_FALSE(images.keeps_dead_files(1h));
  small.reset();
  EXPECT_FALSE(images.keeps_dead_files(10s));
  EXPECT_TRUE(images.keeps_dead_files(1min));
  large.reset();
  EXPECT_FALSE(images.keeps_dead_files(1s));
  EXPECT_TRUE(images.keeps_dead_files(10s));
}

}  // namespace
}  // namespace chunkwise::worker
