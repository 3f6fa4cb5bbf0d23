#include "answers/snapshots.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <mutex>
#include <thread>

namespace chunkwise::answers {
namespace {

constexpr uint64_t kPageRecords = 65'536;

constexpr auto kKey = [](const Txn& txn) { return std::tuple(txn.account, txn.ts, txn.txn_id); };

const std::vector<ColumnIndex>& wanted_columns() {
  static const std::vector<ColumnIndex> kColumns = [] {
    std::vector<ColumnIndex> columns;
    for (const char* name : {"account", "ts", "txn_id", "counterparty", "merchant", "mcc",
                             "amount_usd", "country", "channel", "device", "declined"}) {
      columns.push_back(Txns::schema().index_of(name));
    }
    return columns;
  }();
  return kColumns;
}

std::vector<Txn> rows_of(const RecordBatch& batch) {
  std::vector<Txn> rows(batch.size);
  const ColumnBatch view = batch.view(Txns::schema());
  const auto column = [&](const char* name) { return view.columns[Txns::schema().index_of(name)]; };
  const auto copy = [&]<class Stored, class Member>(const char* name, Stored, Member Txn::* field) {
    const auto* values = static_cast<const Stored*>(column(name).values);
    for (size_t row = 0; row < rows.size(); ++row) {
      rows[row].*field = static_cast<Member>(values[row]);
    }
  };
  copy("account", int64_t{}, &Txn::account);
  copy("ts", int64_t{}, &Txn::ts);
  copy("txn_id", int64_t{}, &Txn::txn_id);
  copy("counterparty", int64_t{}, &Txn::counterparty);
  copy("merchant", int64_t{}, &Txn::merchant);
  copy("mcc", int64_t{}, &Txn::mcc);
  copy("amount_usd", double{}, &Txn::amount_usd);
  copy("declined", uint8_t{}, &Txn::declined);
  copy("country", uint32_t{}, &Txn::country);
  copy("channel", uint32_t{}, &Txn::channel);
  const ColumnView countries = column("country");
  const ColumnView channels = column("channel");
  const ColumnView devices = column("device");
  for (size_t row = 0; row < rows.size(); ++row) {
    rows[row].country = short_text(countries.entry(rows[row].country));
    rows[row].channel = short_text(channels.entry(rows[row].channel));
    rows[row].has_device = devices.nulls[row] == 0;
  }
  return rows;
}

}  // namespace

uint32_t short_text(std::string_view text) {
  uint32_t number = 0;
  std::memcpy(&number, text.data(), std::min(text.size(), sizeof number));
  return number;
}

std::string text_of(uint32_t number) {
  std::string text;
  for (; number != 0; number >>= 8) {
    text += static_cast<char>(number & 0xff);
  }
  return text;
}

void in_parallel(size_t count, const std::function<void(size_t)>& work) {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads(CPU_COUNT(&allowed));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t number = next++; number < count; number = next++) {
        work(number);
      }
    });
  }
}

Snapshots::Snapshots(const Txns& table, uint64_t records, const std::vector<Writer>& writers)
    : table_(table), records_(records), written_((records + kPageRecords - 1) / kPageRecords) {
  std::vector<Txn> first_of_later_pages;
  for (uint64_t first = kPageRecords; first < records; first += kPageRecords) {
    first_of_later_pages.push_back(loaded(first, first + 1).front());
  }
  std::vector<std::mutex> locks(pages());
  in_parallel(writers.size(), [&](size_t number) {
    const Writer& writer = writers[number];
    uint32_t version = 0;
    for (size_t batch = 0; batch < writer.snapshots.size(); ++batch) {
      for (Txn& txn : rows_of(table.batch(writer.traffic, number, batch, wanted_columns()))) {
        txn.since = writer.snapshots[batch];
        txn.version = ++version;
        const size_t page = std::ranges::upper_bound(first_of_later_pages, kKey(txn), {}, kKey) -
                            first_of_later_pages.begin();
        const std::lock_guard lock(locks[page]);
        written_[page].push_back(txn);
      }
    }
  });
  in_parallel(pages(), [&](size_t page) {
    std::ranges::sort(written_[page], {},
                      [](const Txn& txn) { return std::pair(kKey(txn), txn.version); });
  });
}

std::vector<Txn> Snapshots::page(size_t number) const {
  const uint64_t begin = number * kPageRecords;
  const std::vector<Txn> old = loaded(begin, std::min(begin + kPageRecords, records_));
  std::vector<Txn> all(old.size() + written_[number].size());
  std::ranges::merge(old, written_[number], all.begin(), {}, kKey, kKey);
  for (size_t row = 1; row < all.size(); ++row) {
    if (kKey(all[row - 1]) == kKey(all[row])) all[row - 1].until = all[row].since;
  }
  return all;
}

std::vector<Txn> Snapshots::loaded(uint64_t begin, uint64_t end) const {
  return rows_of(table_.page(begin, end, wanted_columns()));
}

}  // namespace chunkwise::answers
