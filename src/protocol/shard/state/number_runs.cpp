#include "protocol/shard/state/number_runs.h"

namespace tallytree {

void NumberRuns::append_events(const NumberEvent& first, SeatCount count) {
  SeatCount offset = 0;
  if (!runs_.empty()) {
    const std::size_t last_index = runs_.size() - 1;
    const Run last = runs_[last_index];
    const SeatCount last_count = last.end_offset - get_first_offset(last_index);
    if (const NumberEvent next = advance_event(last.first, last_count);
        next.number == first.number && next.index == first.index && next.time == first.time) {
      offset = std::min(count, kMaxRunLength - last_count);
      runs_.set_element(last_index, {last.first, last.end_offset + offset});
    }
  }
  for (; offset < count; offset += kMaxRunLength) {
    runs_.push_back(
        {advance_event(first, offset), get_length() + std::min(count - offset, kMaxRunLength)});
  }
}

std::vector<SeatNumber> NumberRuns::list_numbers(std::uint64_t begin, std::uint64_t end) const {
  std::vector<SeatNumber> numbers;
  numbers.reserve(end - begin);
  // The events are mostly the latest ones, whose runs are in the cache.
  std::size_t run_index = runs_.size();
  if (get_length() - begin <= kMaxRunLength) {
    while (get_first_offset(run_index) > begin) {
      --run_index;
    }
  } else {
    run_index =
        runs_.find_partition_point([begin](const Run& run) { return run.end_offset <= begin; });
  }
  for (std::uint64_t offset = begin; offset < end; ++run_index) {
    const Run run = runs_[run_index];
    const std::uint32_t first_offset = get_first_offset(run_index);
    for (; offset < std::min<std::uint64_t>(end, run.end_offset); ++offset) {
      numbers.push_back(run.first.number + static_cast<SeatCount>(offset - first_offset));
    }
  }
  return numbers;
}

template <class Predicate>
std::size_t NumberRuns::find_run(Predicate is_before) const {
  if (found_index_ < runs_.size() && is_before(runs_[found_index_])) {
    ++found_index_;
  } else if (found_index_ > 0 && !is_before(runs_[found_index_ - 1])) {
    --found_index_;
  }
  if ((found_index_ < runs_.size() && is_before(runs_[found_index_])) ||
      (found_index_ > 0 && !is_before(runs_[found_index_ - 1]))) {
    found_index_ = runs_.find_partition_point(is_before);
  }
  return found_index_;
}

NumberEvent NumberRuns::get_event(std::uint64_t offset) const {
  const std::size_t run_index =
      find_run([offset](const Run& run) { return run.end_offset <= offset; });
  return advance_event(runs_[run_index].first,
                       static_cast<SeatCount>(offset - get_first_offset(run_index)));
}

std::optional<NumberEvent> NumberRuns::find_event(LedgerIndex index) const {
  const std::size_t end = find_run([index](const Run& run) { return run.first.index <= index; });
  if (end == 0) {
    return std::nullopt;
  }
  const Run run = runs_[end - 1];
  const SeatCount offset = index - run.first.index;
  return offset < run.end_offset - get_first_offset(end - 1)
             ? std::optional(advance_event(run.first, offset))
             : std::nullopt;
}

}  // namespace tallytree
