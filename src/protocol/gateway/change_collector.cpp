#include "protocol/gateway/change_collector.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"

namespace tallytree {
namespace {

// A page that is this old, or has this many bytes, ends with the changes that it has.
constexpr Duration kMaxCollectionTime = kRequestTimeout / 8;
constexpr std::size_t kMaxPageSize = std::size_t{12} << 20U;
// While the gateway collects other pages, the first step takes this fraction of
// SizeLimits::page_step_size, so that many consumers that are up to date read at once.
constexpr std::uint32_t kFirstStepDivisor = 16;
// Up to this many shards each answer with the whole size of a step. In a large tree a step takes
// 20 ms, and with 512 KiB in all a consumer fell behind a tour.
constexpr std::uint32_t kMaxStepFactor = 8;
// A page of longer changes takes more steps.
constexpr std::uint32_t kTypicalChangeSize = 200;

class ChangeCollector : public std::enable_shared_from_this<ChangeCollector> {
 public:
  ChangeCollector(TaskRunner& runner, TaskPointer task, OldestSales& oldest_sales,
                  ReadChanges operation)
      : runner_(runner),
        task_(std::move(task)),
        oldest_sales_(oldest_sales),
        operation_(std::move(operation)) {}

  void start_collection() {
    runner_.send_request(
        task_, kRootGroup, SyncRequest{},
        [self = shared_from_this()](const Answer& answer) { self->handle_root_answer(answer); });
  }

 private:
  struct Shard {
    // Continues after the changes that the page has.
    JournalRequest request;
    // Of the last answer. `changes` has only those after `next_change`.
    Bytes body;
    JournalPart part{.has_more = true};
    // The first change of `part` that the page lacks.
    std::optional<StampedChange> next_change;

    [[nodiscard]] bool has_more() const { return next_change || part.has_more; }
    [[nodiscard]] std::uint64_t get_next_stamp() const {
      return next_change ? next_change->stamp : part.next_stamp;
    }
  };

  void handle_root_answer(const Answer& answer) {
    if (answer.status != Status::kOk) {
      return runner_.finish_task(*task_, {answer.status});
    }
    runner_.wait_for_directory(
        task_, answer,
        [self = shared_from_this(), tick = decode<SyncAnswer>(answer.body).tick_count] {
          self->create_requests(tick);
          self->start_step(self->runner_.get_size_limits().page_step_size /
                           (self->runner_.has_reserved_page() ? kFirstStepDivisor : 1));
        });
  }

  void create_requests(std::uint64_t tick_count) {
    const std::uint64_t version = runner_.get_directory().get_version();
    const ChangeCursor& cursor = operation_.after;
    page_.next_after.directory_version = version;
    for (const auto [oldest_sale_id, oldest_version] :
         oldest_sales_.get_entries(runner_.get_directory())) {
      const std::size_t index = shards_.size();
      JournalRequest& request = shards_.emplace_back().request;
      request = {.start = operation_.start,
                 .oldest_sale_id = oldest_sale_id,
                 .max_stamp = tick_count,
                 .directory_version = version,
                 .prefix = operation_.prefix};
      if (operation_.start != JournalStart::kPosition) {
        continue;
      }
      // A shard whose sales are all newer than the cursor may have been replaced since.
      if (index >= cursor.positions.size()) {
        request.start = JournalStart::kUnreadSales;
      } else {
        request.position = cursor.positions[index];
        if (index > 0 && oldest_version > cursor.directory_version) {
          request.start = JournalStart::kPositionOrUnreadSales;
        }
      }
    }
  }

  void start_step(std::uint32_t max_size) {
    if (operation_.start == JournalStart::kLatest) {
      return send_requests(0);
    }
    const std::uint32_t count = operation_.limit - change_count_;
    runner_.reserve_page_size(
        task_, std::min(max_size, count * kTypicalChangeSize), [self = shared_from_this(), count] {
          self->send_requests(count);
          // The shards read the next parts meanwhile.
          self->runner_.defer_step(self->task_, [self] { self->encode_changes(); });
        });
  }

  // Asks for `count` changes in all.
  void send_requests(std::uint32_t count) {
    const auto shard_count =
        static_cast<std::uint32_t>(std::ranges::count_if(shards_, &Shard::has_more));
    TALLYTREE_ASSERT(shard_count > 0);
    missing_part_count_ = shard_count;
    for (std::size_t index = 0; index < shards_.size(); ++index) {
      if (Shard& shard = shards_[index]; shard.has_more()) {
        shard.request.max_count = (count + shard_count - 1) / shard_count;
        shard.request.max_size =
            task_->page_size * std::min(shard_count, kMaxStepFactor) / shard_count + 1;
        runner_.send_request(task_, get_shard_group(static_cast<std::uint8_t>(index)),
                             shard.request,
                             [self = shared_from_this(), &shard](const Answer& answer) {
                               self->handle_part(shard, answer);
                             });
      }
    }
  }

  void handle_part(Shard& shard, const Answer& answer) {
    if (answer.status != Status::kOk) {
      return runner_.finish_task(*task_, {answer.status});
    }
    encode_changes();
    shard.body = answer.body;
    shard.part = decode<JournalPart>(shard.body);
    has_advanced_ |= shard.part.end != shard.part.start && shard.part.changes.empty();
    shard.request.start = JournalStart::kPosition;
    shard.request.position = shard.part.start;
    decode_next_change(shard);
    if (--missing_part_count_ > 0) {
      return;
    }
    merge_parts();
    page_.has_more = std::ranges::any_of(shards_, &Shard::has_more);
    if (page_.has_more && std::exchange(has_advanced_, false) && change_count_ < operation_.limit &&
        operation_.start != JournalStart::kLatest && page_.changes.size() < kMaxPageSize &&
        runner_.get_time() - task_->start_time < kMaxCollectionTime) {
      // Growing it in steps would touch twice as many new pages.
      page_.changes.reserve(
          std::min<std::size_t>(operation_.limit * kTypicalChangeSize, 2 * kMaxPageSize));
      return start_step(runner_.get_size_limits().page_step_size);
    }
    encode_changes();
    for (const Shard& other : shards_) {
      page_.next_after.positions.push_back(other.request.position);
    }
    runner_.finish_task(*task_, {Status::kOk, std::move(page_)});
  }

  void encode_changes() {
    for (const Change& change : merged_changes_) {
      operation_.append_change != nullptr ? operation_.append_change(change, page_.changes)
                                          : append_encoded(page_.changes, change);
    }
    merged_changes_.clear();
  }

  static void decode_next_change(Shard& shard) {
    Decoder decoder(shard.part.changes);
    if (decoder.is_empty()) {
      shard.next_change.reset();
      shard.request.position = shard.part.end;
      return;
    }
    decoder.read_into(shard.next_change.emplace());
    shard.part.changes = decoder.get_remainder();
    if (const Change& change = shard.next_change->change;
        change.type > ChangeType::kDeleted || change.seats.size() % sizeof(SeatNumber) != 0) {
      throw DecodeError("journal part has a change with an invalid type or list of seats");
    }
  }

  // Moves changes to the page in the order of their stamps, until each shard has none left or its
  // next one is an offer that has to wait.
  void merge_parts() {
    while (change_count_ < operation_.limit) {
      const std::uint64_t min_stamp =
          std::ranges::min_element(shards_, {}, &Shard::get_next_stamp)->get_next_stamp();
      const auto is_ready = [min_stamp](const Shard& shard) {
        return shard.next_change && (shard.next_change->change.type != ChangeType::kOffered ||
                                     shard.next_change->stamp <= min_stamp);
      };
      Shard& shard = *std::ranges::min_element(shards_, {}, [&](const Shard& other) {
        return is_ready(other) ? other.next_change->stamp : UINT64_MAX;
      });
      if (!is_ready(shard)) {
        return;
      }
      has_advanced_ = true;
      for (const std::uint64_t stamp = shard.get_next_stamp();
           change_count_ < operation_.limit && is_ready(shard) && shard.get_next_stamp() == stamp;
           ++change_count_) {
        merged_changes_.push_back(shard.next_change->change);
        shard.request.position = shard.next_change->end;
        decode_next_change(shard);
      }
    }
  }

  TaskRunner& runner_;
  TaskPointer task_;
  OldestSales& oldest_sales_;
  ReadChanges operation_;
  std::vector<Shard> shards_;
  // Of the current step.
  std::uint32_t missing_part_count_ = 0;
  bool has_advanced_ = false;
  ChangePage page_;
  // Not yet in page_. They refer to the shards' bodies.
  std::vector<Change> merged_changes_;
  std::uint32_t change_count_ = 0;
};

}  // namespace

const std::vector<OldestSales::Entry>& OldestSales::get_entries(const SaleDirectory& directory) {
  if (entries_.empty()) {
    entries_.emplace_back();
    for (const auto& [version, record] : directory.get_records()) {
      const std::size_t shard_count =
          record->state != SaleState::kDeleted ? record->shard_count : 0;
      entries_.resize(std::max(entries_.size(), shard_count));
      for (std::size_t shard = 0; shard < shard_count; ++shard) {
        Entry& entry = entries_[shard];
        entry = {std::min(entry.id, record->id),
                 std::min(entry.version, std::max(record->id.get_value(), record->move_version))};
      }
    }
  }
  return entries_;
}

void collect_change_page(TaskRunner& runner, const TaskPointer& task, OldestSales& oldest_sales,
                         const ReadChanges& operation) {
  std::make_shared<ChangeCollector>(runner, task, oldest_sales, operation)->start_collection();
}

}  // namespace tallytree
