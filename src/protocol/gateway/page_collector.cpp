#include "protocol/gateway/page_collector.h"

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

namespace tallytree {
namespace {

// A page that is this old ends with the rows that it has, so that it and the pages that wait for it
// meet their deadlines.
constexpr Duration kMaxCollectionTime = kRequestTimeout / 4;
// The same for a page whose filter has matched no row yet. A later one could miss its deadline, and
// so would each retry.
constexpr Duration kMaxSearchTime = kRequestTimeout * 2 / 3;

// A page of longer rows takes more steps.
constexpr std::uint32_t kTypicalRowSize = 96;

class PageCollector : public std::enable_shared_from_this<PageCollector> {
 public:
  PageCollector(std::shared_ptr<PageTask> task, const SaleRecord& record,
                const ListSeats& operation)
      : task_(std::move(task)),
        record_(record),
        limit_(operation.limit),
        filter_{.sale_id = record.id,
                .is_gaps_only = operation.is_gaps_only,
                .statuses = operation.statuses},
        number_base_(operation.is_waitlist ? kPositionBase : 0),
        is_sparse_(operation.is_gaps_only || operation.statuses != kEveryHoldStatus),
        is_unsold_only_(operation.is_unsold_only),
        position_(std::max(number_base_ + operation.after, get_last_seat(record.settings, 0))),
        shards_(record.shard_count, {{position_}, {position_}}) {}

  // The read fixes the last seat, and makes every shard wait for the receipts up to it.
  void start_collection() {
    task_->send_request(
        kRootGroup, ReadRequest{.sale_id = record_.id, .is_urgent = true},
        [self = shared_from_this()](const Answer& answer) { self->handle_reading(answer); });
  }

 private:
  struct ShardProgress {
    // page_ has every row of the shard up to here.
    RowCursor end;
    RowCursor last_row;
  };

  void handle_reading(const Answer& answer) {
    if (answer.status == Status::kOk) {
      const auto reading = decode<SaleReading>(answer.body);
      record_.settings = reading.settings;
      record_.shard_count = reading.shard_count;
      shards_.resize(reading.shard_count, shards_.front());
      last_grant_ = number_base_ == 0 ? get_last_seat(reading.settings, reading.granted)
                                      : number_base_ + reading.holds.position_count;
      last_seat_ = number_base_ == 0 ? last_grant_ + reading.added_count : last_grant_;
      // Each shard has already logged the return that precedes one of these offers, so the page
      // shows no seat with two live holders.
      filter_.last_offered_position = reading.offered_position;
    } else if (answer.status == Status::kDataLoss && !is_unsold_only_) {
      // The seats that survived are still listed, for reconciliation. The root may have lost edits
      // that raised the capacities.
      last_seat_ = kPositionBase + (number_base_ == 0 ? 0 : kMaxWaitlistCapacity);
      filter_.last_offered_position = kMaxWaitlistCapacity;
      is_sparse_ = true;
      page_.has_data_loss = true;
    } else {
      task_->finish_task({answer.status});
      return;
    }
    // The root may also have lost the edit that enabled holds.
    if (answer.status == Status::kOk && !has_holds(record_.settings) &&
        (number_base_ != 0 ||
         (filter_.statuses != kEveryHoldStatus && filter_.statuses != kVoidedStatus))) {
      task_->finish_task({Status::kNoHolds});
      return;
    }
    if (is_unsold_only_) {
      filter_.statuses = has_holds(record_.settings) ? kLiveStatuses : kVoidedStatus;
      first_seat_ = position_ + 1;
      last_held_seat_ = last_seat_;
      last_seat_ =
          std::min(position_ + limit_, get_last_seat(record_.settings, record_.settings.capacity));
    }
    // A scan is limited in proportion to the size, and a filter may need a long one.
    const std::uint32_t size =
        std::max<std::uint32_t>((limit_ + record_.shard_count) * kTypicalRowSize,
                                is_sparse_ ? task_->get_size_limits().page_step_size / 8 : 0);
    task_->reserve_page_size(size, [self = shared_from_this()] { self->request_rows(); });
  }

  // page_ has the live holders in a sale with holds, and otherwise the voided seats.
  void finish_unsold_page() {
    last_seat_ =
        std::min(last_seat_, holder_position_ == kAfterEveryPosition ? position_ : position_ - 1);
    SeatPage unsold;
    auto row = page_.rows.begin();
    for (SeatNumber seat = first_seat_; seat <= last_seat_; ++seat) {
      row = std::find_if(row, page_.rows.end(),
                         [seat](const SeatRow& other) { return other.seat >= seat; });
      const bool has_row = row != page_.rows.end() && row->seat == seat;
      // A seat that was granted after the read has no holder as of the read.
      if (seat > last_held_seat_ || has_row != has_holds(record_.settings)) {
        unsold.rows.push_back({.seat = seat});
      }
    }
    if (last_seat_ < get_last_seat(record_.settings, record_.settings.capacity)) {
      unsold.next_after = last_seat_.get_value();
    }
    task_->finish_task({Status::kOk, std::move(unsold)});
  }

  void request_rows() {
    const RowCursor cursor{position_, holder_position_};
    const auto complete_end = std::partition_point(
        page_.rows.begin(), page_.rows.end(),
        [cursor](const SeatRow& row) { return get_row_cursor(row) <= cursor; });
    const auto row_count = static_cast<std::size_t>(complete_end - page_.rows.begin());
    const bool is_full = row_count >= limit_;
    const Duration max_age =
        row_count == 0 && !is_unsold_only_ ? kMaxSearchTime : kMaxCollectionTime;
    const bool is_late = !bodies_.empty() && task_->get_age() >= max_age;
    const bool needs_holders = holder_position_ != kAfterEveryPosition &&
                               (!is_full || page_.rows[limit_ - 1].seat == position_);
    if (!needs_holders && (position_ >= last_seat_ || is_full || is_late)) {
      page_.rows.erase(complete_end, page_.rows.end());
      is_unsold_only_ ? finish_unsold_page() : finish_page();
      return;
    }
    PageRequest request = filter_;
    if (is_full || is_late) {
      request.last = position_;
    } else if (is_sparse_ || position_ >= last_grant_) {
      // An added seat has no row before its first offer.
      request.last = last_seat_;
    } else {
      request.last = std::min(last_seat_, position_ + static_cast<SeatCount>(limit_ - row_count));
    }
    // One more row shows that the last seat is complete. The steps within one seat double.
    request.max_row_count = static_cast<std::uint32_t>(
        std::min<std::size_t>(std::max<std::size_t>(limit_ + 1, row_count), kMaxPageRowCount));
    if (bodies_.empty()) {
      return send_requests(request, cursor);
    }
    // One seat can have any number of rows.
    task_->reserve_page_size(
        2 * task_->get_page_size(),
        [self = shared_from_this(), request, cursor] { self->send_requests(request, cursor); });
  }

  // Asks each shard that has no row after `cursor` yet to continue up to request.last.
  void send_requests(PageRequest request, RowCursor cursor) {
    const auto needs_rows = [&](const ShardProgress& shard) {
      return shard.last_row <= cursor && shard.end < RowCursor{request.last};
    };
    missing_shard_count_ = static_cast<std::uint32_t>(std::ranges::count_if(shards_, needs_rows));
    const SizeLimits limits = task_->get_size_limits();
    request.max_size = task_->get_page_size() / missing_shard_count_;
    request.max_scan_count = static_cast<std::uint32_t>(std::max<std::uint64_t>(
        std::uint64_t{limits.page_scan_count} * task_->get_page_size() / limits.page_step_size, 1));
    for (std::uint8_t shard = 0; shard < record_.shard_count; ++shard) {
      if (needs_rows(shards_[shard])) {
        request.after = shards_[shard].end.seat;
        request.after_position = shards_[shard].end.position;
        task_->send_request(get_shard_group(shard), request,
                            [self = shared_from_this(), shard](const Answer& answer) {
                              self->handle_rows(self->shards_[shard], answer);
                            });
      }
    }
  }

  void handle_rows(ShardProgress& shard, const Answer& answer) {
    if (answer.status != Status::kOk) {
      task_->finish_task({answer.status});
      return;
    }
    const auto part = decode<PagePart>(bodies_.emplace_back(answer.body));
    const auto& rows = part.rows;
    if (part.end <= shard.end || std::any_of(rows.begin(), rows.end(), [&](const SeatRow& row) {
          return row.delivery > DeliveryState::kGap || get_row_cursor(row) <= shard.end ||
                 (row.hold && row.hold->status > HoldStatus::kVoided);
        })) {
      throw DecodeError("page part has an invalid end, seat, delivery state or status");
    }
    shard = {part.end, rows.empty() ? shard.last_row : get_row_cursor(rows.back())};
    const auto middle = page_.rows.insert(page_.rows.end(), rows.begin(), rows.end());
    std::inplace_merge(page_.rows.begin(), middle, page_.rows.end(), is_earlier_row);
    if (--missing_shard_count_ > 0) {
      return;
    }
    const RowCursor end = std::ranges::min(shards_, {}, &ShardProgress::end).end;
    position_ = end.seat;
    holder_position_ = end.position;
    request_rows();
  }

  void finish_page() {
    if ((page_.rows.size() > limit_ || holder_position_ != kAfterEveryPosition) && limit_ > 0) {
      position_ = page_.rows[limit_ - 1].seat;
      std::erase_if(page_.rows, [this](const SeatRow& row) { return row.seat > position_; });
    }
    if (position_ < last_seat_) {
      page_.next_after = position_ - number_base_;
    }
    task_->finish_task({Status::kOk, std::move(page_)});
  }

  std::shared_ptr<PageTask> task_;
  // A copy, because the directory may compact the sale.
  SaleRecord record_;
  SeatCount limit_;
  // Without its range.
  PageRequest filter_;
  // kPositionBase for a page of the waitlist, whose "seats" are the numbers of positions.
  SeatNumber number_base_;
  // Some seats have no row.
  bool is_sparse_;
  bool is_unsold_only_;
  // page_ has every row up to position_, and that seat's up to holder_position_.
  SeatNumber position_;
  SeatCount holder_position_ = kAfterEveryPosition;
  std::vector<ShardProgress> shards_;
  SeatNumber last_seat_ = 0;
  // Of the first grants or positions.
  SeatNumber last_grant_ = 0;
  // With is_unsold_only_: the page's first seat, and the last one that can have a holder.
  SeatNumber first_seat_ = 0;
  SeatNumber last_held_seat_ = 0;
  std::uint32_t missing_shard_count_ = 0;
  SeatPage page_;
  // The storage of the rows' keys.
  std::deque<Bytes> bodies_;
};

class GatewayPageTask final : public PageTask {
 public:
  GatewayPageTask(TaskRunner& runner, TaskPointer task) : runner_(runner), task_(std::move(task)) {}

  void send_request(GroupIndex group, const Request& request,
                    TaskRunner::AnswerStep step) override {
    runner_.send_request(task_, group, request, std::move(step));
  }
  void reserve_page_size(std::uint32_t size, TaskRunner::Step step) override {
    runner_.reserve_page_size(task_, size, std::move(step));
  }
  void finish_task(const OperationResult& result) override { runner_.finish_task(*task_, result); }
  [[nodiscard]] std::uint32_t get_page_size() const override { return task_->page_size; }
  [[nodiscard]] Duration get_age() const override { return runner_.get_time() - task_->start_time; }
  [[nodiscard]] SizeLimits get_size_limits() const override { return runner_.get_size_limits(); }

 private:
  TaskRunner& runner_;
  TaskPointer task_;
};

}  // namespace

void collect_seat_page(std::shared_ptr<PageTask> task, const SaleRecord& record,
                       const ListSeats& operation) {
  std::make_shared<PageCollector>(std::move(task), record, operation)->start_collection();
}

void collect_seat_page(TaskRunner& runner, const TaskPointer& task, const SaleRecord& record,
                       const ListSeats& operation) {
  collect_seat_page(std::make_shared<GatewayPageTask>(runner, task), record, operation);
}

}  // namespace tallytree
