#include "protocol/root/leader/loss_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {

LossDetector::LossDetector(const RootState& state, raft::Replica& replica, std::uint8_t shard_count,
                           TimePoint process_start_time)
    : state_(state),
      replica_(replica),
      process_start_time_(process_start_time),
      unchecked_shards_(get_group_bit(shard_count) - 1),
      suspect_watermarks_(replica),
      has_lost_commits_(state.has_lost_commits()) {
  for (const auto& [version, record] : state.get_directory().get_records()) {
    if (is_unfinished(*record)) {
      unfinished_shards_ |= get_group_bit(record->shard_count) - 1;
    }
  }
  unchecked_shards_ |= unfinished_shards_;
  if (replica.is_log_verified()) {
    unchecked_shards_ = 0;
  }
  if (replica.has_majority_loss() && !has_lost_commits_) {
    record_loss("most of its replicas have lost their logs", state.get_directory().get_version());
  }
}

void LossDetector::check_join(std::uint8_t shard, const Join& join) {
  const std::vector<SaleId> sale_ids = list_contradicted_sales(shard, join);
  if (!sale_ids.empty() || join.directory_version > state_.get_directory().get_version() ||
      join.logged_tick.count > state_.get_tick().count) {
    contradicted_sales_.insert(contradicted_sales_.end(), sale_ids.begin(), sale_ids.end());
    std::uint64_t seen_version = join.directory_version;
    for (const AllocatedLength& served : join.allocated_lengths) {
      // A sale's id is the directory version of its creation.
      seen_version = std::max(seen_version, served.sale_id.get_value());
    }
    record_loss(fmt::format("shard {} has seen them", shard), seen_version);
  }
  // If both leaders have changed, only a combiner or a gateway may remember the last blocks.
  if ((unchecked_shards_ & get_group_bit(shard)) != 0 &&
      std::any_of(
          join.inherited_lengths.begin(), join.inherited_lengths.end(),
          [&](const AllocatedLength& inherited) { return may_lack_block(shard, inherited); })) {
    watermark_deadline_ = process_start_time_ + kWatermarkTimeout;
  }
}

void LossDetector::check_watermark(const Watermark& watermark, TimePoint now) {
  if (now >= watermark_deadline_) {
    watermark_deadline_ = kNever;
  }
  // Without the ReadIndex, a deposed leader would mistake its successor's commits for lost ones.
  suspect_watermarks_.release_confirmed([this](const Watermark& suspect) {
    is_confirming_watermark_ = false;
    if (suspect.is_ahead_of(state_.get_watermark())) {
      record_loss("a combiner or gateway has seen them", suspect.directory_version);
    }
  });
  if (!has_lost_commits_ && !is_confirming_watermark_ &&
      watermark.is_ahead_of(state_.get_watermark())) {
    is_confirming_watermark_ = true;
    suspect_watermarks_.add_item(watermark);
  }
  // A suspect watermark revokes no verification: a deposed leader sees those of its successor.
  replica_.set_log_verified((replica_.is_log_verified() || !is_checking()) && !has_lost_commits_);
}

std::optional<root_format::FailDirectoryCommand> LossDetector::take_command() {
  return std::exchange(command_, std::nullopt);
}

std::vector<SaleId> LossDetector::list_contradicted_sales(std::uint8_t shard,
                                                          const Join& join) const {
  const SaleDirectory& directory = state_.get_directory();
  const auto& allocations = state_.get_allocations();
  const auto is_unknown = [&](const AllocatedLength& served) {
    const auto entry = allocations.find(served.sale_id);
    return entry == allocations.end()
               ? directory.find_by_id(served.sale_id) == nullptr
               : shard < entry->second.shards.size() &&
                     served.length > entry->second.shards[shard].allocated_length;
  };
  const auto is_unassigned = [&](const SalePrefix& logged) {
    const SeatTransfers* transfers = state_.find_transfers(logged.sale_id);
    return transfers == nullptr
               ? logged.prefix.length > 0 && allocations.contains(logged.sale_id)
               : shard < transfers->shards.size() &&
                     transfers->shards[shard].contradicts_assignments(logged.prefix);
  };
  std::vector<SaleId> sale_ids;
  for (const AllocatedLength& served : join.allocated_lengths) {
    if (is_unknown(served)) {
      sale_ids.push_back(served.sale_id);
    }
  }
  for (const SalePrefix& logged : join.assignments) {
    if (is_unassigned(logged)) {
      sale_ids.push_back(logged.sale_id);
    }
  }
  return sale_ids;
}

bool LossDetector::may_lack_block(std::uint8_t shard, const AllocatedLength& inherited) const {
  const auto entry = state_.get_allocations().find(inherited.sale_id);
  return entry != state_.get_allocations().end() && shard < entry->second.shards.size() &&
         inherited.length > entry->second.shards[shard].allocated_length &&
         state_.get_directory().find_by_id(inherited.sale_id)->state < SaleState::kSealed;
}

void LossDetector::record_loss(std::string_view evidence, std::uint64_t seen_version) {
  spdlog::critical(
      "the root has lost commits: {}; stopping every unfinished sale and refusing new ones",
      evidence);
  has_lost_commits_ = true;
  command_ = command_.value_or(root_format::FailDirectoryCommand{seen_version});
}

}  // namespace tallytree
