// kSummary: each group's first operands as one Summary.
#include "base/codec.h"
#include "program/compare.h"
#include "runtime/folder.h"

namespace chunkwise {
namespace {

constexpr uint32_t kFewestBuckets = 128;

class SummaryFolder : public SinkFolder {
 public:
  using SinkFolder::SinkFolder;

  void emit(uint64_t tick, std::span<const Value> arguments) override {
    const uint32_t group = group_of(arguments);
    if (group == table_.size()) add_operands(tick, arguments.subspan(sink_.keys));
    open_new_groups();
    builders_[group].add(arguments[sink_.keys]);
  }

  // Native code lists the items, as it does a sum's addends.
  void absorb(const CallTable& table, uint64_t tick_offset) override {
    const std::vector<uint32_t> groups = groups_.insert_all(table);
    add_operands(table, opening_rows(groups), tick_offset);
    open_new_groups();
    const std::optional<ScalarsView> flat = table.addends.scalars();
    for (size_t i = 0; i < table.addend_rows.size(); ++i) {
      SummaryBuilder& builder = builders_[groups[table.addend_rows[i]]];
      flat && !flat->is_none(i) ? builder.add(flat->kind, flat->word(i))
                                : builder.add(table.addends.at(i));
    }
    for (size_t row = 0; table.addend_rows.empty() && row < table.size(); ++row) {
      builders_[groups[row]].add(decode<Summary>(table.operands[0].at(row).text()));
    }
  }

  CallTable take() override {
    std::vector<Value> summaries;
    for (SummaryBuilder& builder : builders_) {
      summaries.push_back(Value::of_text(Kind::kBytes, encode(std::move(builder).finish())));
    }
    builders_.clear();
    table_.operands[0] = ValueColumn(std::move(summaries));
    return take_groups();
  }

 private:
  void open_new_groups() {
    while (builders_.size() < groups_.size()) {
      Bytes name = encode(sink_.handler);
      for (const ValueColumn& keys : groups_.keys()) {
        if (!append_identity(name, keys.at(builders_.size()), classes_)) {
          throw CannotFold("a key is a function");
        }
      }
      builders_.emplace_back(std::move(name), options_.summary);
    }
    if (options_.summary.windows.empty() && all_buckets_ > kFewestBuckets) {
      options_.summary.buckets = std::max<size_t>(all_buckets_ / builders_.size(), kFewestBuckets);
    }
  }

  const uint32_t all_buckets_ = options_.summary.buckets;
  std::vector<SummaryBuilder> builders_;
};

}  // namespace

std::unique_ptr<SinkFolder> make_summary_folder(const FoldContext& context) {
  return std::make_unique<SummaryFolder>(context);
}

}  // namespace chunkwise
