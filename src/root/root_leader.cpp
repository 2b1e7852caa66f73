#include "root/root_leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace tallytree {
namespace {

// Bounds the rate of OpenCommands while one awaits its commit.
constexpr Duration kOpeningCheckInterval = 10ms;
// Bounds the delay of an opening after the wall clock jumps.
constexpr Duration kMaxOpeningWait = 250ms;
constexpr std::array<std::string_view, 4> kActionNames = {"pause", "resume", "close", "delete"};

}  // namespace

RootLeader::RootLeader(const Context& context, raft::Term term)
    : context_(context),
      term_(term),
      sessions_(context.shards),
      settle_rounds_(context.state, sessions_, context.combiners),
      unchecked_shards_(get_group_bit(context.shard_count) - 1),
      reads_(context.replica),
      sync_requests_(context.replica),
      confirmed_actions_(context.replica) {
  context_.state.set_observer(this);
  for (const auto& [version, record] : context_.state.get_directory().get_records()) {
    if (record->state < SaleState::kSealed) {
      unchecked_shards_ |= get_group_bit(record->shard_count) - 1;
    } else if (record->state == SaleState::kSealed) {
      // The previous leader's settle round has used up an unknown part of the alarm's time.
      propose(AlarmCommand{record->id});
    }
  }
}

void RootLeader::handle_request(const Origin& origin, ByteView request, TimePoint now) {
  const auto decoded = decode<Request>(request);
  if (const auto* read = std::get_if<ReadRequest>(&decoded)) {
    reads_.add_item({read->sale_id, origin});
  } else if (std::holds_alternative<SyncRequest>(decoded)) {
    sync_requests_.add_item(origin);
  } else if (const auto* creation = std::get_if<CreateRequest>(&decoded)) {
    queue_creation(origin, *creation, now);
  } else if (const auto* control = std::get_if<ControlRequest>(&decoded)) {
    queue_control(origin, *control, now);
  } else {
    throw DecodeError("the root received a request that is meant for a shard");
  }
}

void RootLeader::handle_shard_messages(std::uint8_t shard, LinkKey link, ByteView messages) {
  for (Decoder decoder(messages); !decoder.is_empty();) {
    const auto message = decoder.read<ShardMessage>();
    if (const auto* join = std::get_if<Join>(&message)) {
      confirmed_actions_.add_item(
          [this, shard, link, pending_join = *join] { complete_join(shard, link, pending_join); });
    } else if (sessions_.has_session(shard, link)) {
      handle_session_message(shard, link, message);
    }
  }
}

TimePoint RootLeader::flush(TimePoint now) {
  confirmed_actions_.release_confirmed([](const auto& action) { action(); });
  settle_rounds_.end_obsolete_rounds();
  start_reads(now);
  for (const SaleId sale_id : std::exchange(sealed_sales_, {})) {
    settle_rounds_.start_alarm(sale_id, now);
  }
  for (const SaleId sale_id : settle_rounds_.take_due_alarms(now)) {
    propose(AlarmCommand{sale_id});
  }
  while (!queued_commands_.empty() && queued_commands_.front().deadline <= now) {
    queued_commands_.pop_front();
  }
  if (unchecked_shards_ != 0) {
    return settle_rounds_.get_deadline();
  }
  sync_requests_.release_confirmed([this](const Origin& origin) {
    answer_with_version(origin, has_lost_commits_ ? Status::kDataLoss : Status::kOk);
  });
  propose_cut();
  for (; !queued_commands_.empty(); queued_commands_.pop_front()) {
    propose(queued_commands_.front().command);
    proposed_commands_.push_back(std::move(queued_commands_.front()));
  }
  return std::min(settle_rounds_.get_deadline(), propose_opening(now));
}

void RootLeader::handle_block(std::uint8_t shard, const SaleBlock& block) {
  sessions_.send_message(shard, block);
}

void RootLeader::handle_command_result(Status status) {
  const AdminCommand& command = proposed_commands_.front();
  if (status != Status::kVersionConflict) {
    const bool is_accepted = status == Status::kOk || status == Status::kCreated;
    spdlog::info("admin action {}: {}", is_accepted ? "accepted" : "refused", command.description);
  }
  answer_with_version(command.origin, status);
  proposed_commands_.pop_front();
}

void RootLeader::queue_creation(const Origin& origin, const CreateRequest& request, TimePoint now) {
  if (!is_valid_sale_name(request.name) || !is_valid_settings(request.settings)) {
    throw DecodeError("create request has an invalid name or settings");
  }
  const std::array random_words = {context_.environment.generate_random(),
                                   context_.environment.generate_random()};
  queued_commands_.push_back(
      {origin,
       CreateCommand{context_.environment.get_wall_time(), std::string(request.name),
                     request.settings, request.expected_version,
                     std::bit_cast<HashKey>(random_words), context_.shard_count},
       fmt::format("action=create sale={} capacity={} token={:?}", request.name,
                   request.settings.capacity, request.actor),
       now + kRequestTimeout});
}

void RootLeader::queue_control(const Origin& origin, const ControlRequest& request, TimePoint now) {
  if (request.action > SaleAction::kDelete) {
    throw DecodeError("control request has an invalid action");
  }
  const SaleRecord* record = context_.state.get_directory().find_by_id(request.sale_id);
  queued_commands_.push_back({origin,
                              ControlCommand{context_.environment.get_wall_time(), request.sale_id,
                                             request.action, request.expected_version},
                              fmt::format("action={} sale={} token={:?}",
                                          kActionNames.at(static_cast<std::size_t>(request.action)),
                                          record == nullptr ? "" : record->name, request.actor),
                              now + kRequestTimeout});
}

void RootLeader::answer_with_version(const Origin& origin, Status status) {
  const Bytes body = encode(context_.state.get_directory().get_version());
  context_.combiners.send_answer(origin, {.status = status, .body = body});
}

void RootLeader::handle_session_message(std::uint8_t shard, LinkKey link,
                                        const ShardMessage& message) {
  if (const auto* report = std::get_if<Report>(&message)) {
    reports_[{report->sale_id, shard}] = *report;
  } else if (const auto* reply = std::get_if<SettleReply>(&message)) {
    settle_rounds_.handle_reply(shard, *reply);
  } else if (const auto* barrier = std::get_if<Barrier>(&message)) {
    confirmed_actions_.add_item([this, shard, link, echo = *barrier] {
      if (sessions_.has_session(shard, link)) {
        sessions_.send_message(shard, echo);
      }
    });
  } else if (const auto* loss = std::get_if<LossReport>(&message)) {
    spdlog::critical("shard {} has lost committed keys of sale_id {}; stopping that sale", shard,
                     loss->sale_id);
    propose(FailSaleCommand{loss->sale_id});
  }
}

void RootLeader::complete_join(std::uint8_t shard, LinkKey link, const Join& join) {
  if (!context_.shards.is_connected(link) ||
      !sessions_.start_session(shard, link, join.shard_term)) {
    return;
  }
  detect_lost_commits(shard, join);
  unchecked_shards_ &= ~get_group_bit(shard);
  Welcome welcome{.join_id = join.join_id, .highest_shard_term = sessions_.get_highest_term(shard)};
  for (const auto& [sale_id, allocation] : context_.state.get_allocations()) {
    if (shard < allocation.shards.size() && allocation.shards[shard].served_length > 0) {
      welcome.served_lengths.push_back({sale_id, allocation.shards[shard].served_length});
      for (const Block& block : allocation.shards[shard].retained_blocks) {
        welcome.retained_blocks.push_back({sale_id, block});
      }
    }
  }
  sessions_.send_message(shard, welcome);
  settle_rounds_.resend_requests(shard);
}

// Precondition: a ReadIndex that started after `join` arrived is confirmed.
void RootLeader::detect_lost_commits(std::uint8_t shard, const Join& join) {
  const SaleDirectory& directory = context_.state.get_directory();
  const auto& allocations = context_.state.get_allocations();
  std::uint64_t seen_version = join.directory_version;
  bool has_lost_commits = seen_version > directory.get_version();
  for (const ServedLength& served : join.served_lengths) {
    seen_version = std::max(seen_version, served.sale_id);
    const auto entry = allocations.find(served.sale_id);
    has_lost_commits |= entry == allocations.end()
                            ? directory.find_by_id(served.sale_id) == nullptr
                            : shard < entry->second.shards.size() &&
                                  served.length > entry->second.shards[shard].served_length;
  }
  if (has_lost_commits) {
    spdlog::critical(
        "the root has lost commits that shard {} has seen; stopping every unfinished sale and "
        "refusing new ones",
        shard);
    propose(FailDirectoryCommand{seen_version});
    has_lost_commits_ = true;
    settle_rounds_.declare_lost_commits();
  }
}

void RootLeader::start_reads(TimePoint now) {
  std::map<SaleId, std::vector<Origin>> readers_by_sale;
  reads_.release_confirmed(
      [&](const auto& read) { readers_by_sale[read.first].push_back(read.second); });
  for (auto& [sale_id, readers] : readers_by_sale) {
    settle_rounds_.start_read(sale_id, std::move(readers), now);
  }
}

void RootLeader::propose_cut() {
  if (reports_.empty()) {
    return;
  }
  CutCommand cut{.time = context_.environment.get_wall_time()};
  cut.reports.reserve(reports_.size());
  for (const auto& [key, report] : reports_) {
    cut.reports.push_back({key.second, report});
  }
  reports_.clear();
  // The first shard rotates, so that the last seats favour none.
  const std::uint32_t first_shard = cut_count_++ % context_.shard_count;
  std::stable_partition(cut.reports.begin(), cut.reports.end(),
                        [first_shard](const auto& report) { return report.shard >= first_shard; });
  propose(RootCommand(std::move(cut)));
}

TimePoint RootLeader::propose_opening(TimePoint now) {
  const std::optional<WallTime> opening_time = context_.state.get_next_opening_time();
  if (!opening_time) {
    return kNever;
  }
  const WallTime wall_time = context_.environment.get_wall_time();
  if (*opening_time > wall_time) {
    return now + std::min<WallTime>(*opening_time - wall_time, kMaxOpeningWait / 1us) * 1us;
  }
  if (now >= next_opening_check_) {
    propose(OpenCommand{wall_time});
    next_opening_check_ = now + kOpeningCheckInterval;
  }
  return next_opening_check_;
}

}  // namespace tallytree
