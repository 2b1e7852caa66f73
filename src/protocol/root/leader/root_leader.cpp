#include "protocol/root/leader/root_leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

// The state of this many (shard, sale) pairs is prefetched together; see base/prefetch.h.
constexpr std::size_t kMessageBatchSize = 32;

}  // namespace

RootLeader::RootLeader(const RootLeaderContext& context, raft::Term term)
    : context_(context),
      term_(term),
      sessions_(context.shards),
      barriers_(context.state, sessions_, context.combiners),
      loss_detector_(context.state, context.replica, context.shard_counts.configured,
                     context.process_start_time),
      reads_(context.replica),
      confirmed_actions_(context.replica) {
  context_.state.set_observer(this);
  for (const auto& [version, record] : context_.state.get_directory().get_records()) {
    if (is_alarm_pending(*record)) {
      inherited_alarms_.push_back(record->id);
    }
  }
}

void RootLeader::handle_request(const Origin& origin, ByteView request, TimePoint deadline,
                                TimePoint now) {
  const auto decoded = decode<Request>(request);
  if (const auto* read = std::get_if<ReadRequest>(&decoded)) {
    const TimePoint answer_time =
        std::min(deadline - kReadAnswerMargin, read->is_urgent ? now + kDeliveryTimeout : kNever);
    reads_.add_item({read->sale_id, {origin, answer_time, read->is_urgent}});
  } else {
    admin_.handle_request(origin, decoded, now);
  }
}

void RootLeader::handle_shard_messages(std::uint8_t shard, LinkKey link, ByteView messages,
                                       TimePoint now) {
  const bool defers_reports = schedule_.should_defer_reports(now);
  for (Decoder decoder(messages); !decoder.is_empty();) {
    boost::container::static_vector<ShardMessage, kMessageBatchSize> batch;
    while (!decoder.is_empty() && batch.size() < kMessageBatchSize) {
      decoder.read_into(batch.emplace_back());
    }
    for (const ShardMessage& message : batch) {
      prefetch_state(shard, message);
    }
    for (const ShardMessage& message : batch) {
      if (const auto* join = std::get_if<Join>(&message)) {
        confirmed_actions_.add_item([this, shard, link, pending_join = *join,
                                     time = context_.replica.get_clock().estimate_time(now)] {
          complete_join(shard, link, pending_join, time);
        });
      } else if (!sessions_.has_session(shard, link)) {
        continue;
      } else if (defers_reports && (std::holds_alternative<Report>(message) ||
                                    std::holds_alternative<ReturnReport>(message))) {
        schedule_.defer_report({shard, link, encode(message)}, now);
      } else {
        handle_session_message(shard, link, message, now);
      }
    }
  }
}

std::optional<std::string> RootLeader::request_shard_count(std::uint8_t shard_count,
                                                           std::string_view actor) {
  if (shard_count > context_.shard_counts.configured) {
    return fmt::format("the configuration of the root's leader has only {} of {} shards",
                       context_.shard_counts.configured, shard_count);
  }
  if (const auto routed = context_.combiners.get_routed_shard_count(); shard_count > routed) {
    return fmt::format("the configuration of a child of the root has only {} of {} shards", routed,
                       shard_count);
  }
  for (auto shard = context_.shard_counts.select_new_count(context_.state); shard < shard_count;
       ++shard) {
    if (!sessions_.has_leader(shard)) {
      return fmt::format("no leader of shard-{} has joined the root", shard);
    }
  }
  if (loss_detector_.is_checking()) {
    return "the root's leader is comparing its log with those of the shards";
  }
  admin_.propose_shard_count(shard_count, actor);
  return std::nullopt;
}

TimePoint RootLeader::flush(TimePoint now) {
  blocks_.send_blocks();
  confirmed_actions_.release_confirmed([](const auto& action) { action(); });
  loss_detector_.ignore_retired_shards(context_.shard_counts.configured);
  loss_detector_.check_watermark(context_.combiners.get_watermark(), now);
  propose_detected_loss();
  ticks_.publish_tick();
  cuts_.acknowledge_changes();
  if (admin_.has_pause_times()) {
    start_reads(now);
  }
  admin_.flush_answers(now);
  start_alarms(now);
  if (std::vector<SaleId> sale_ids = barriers_.flush(now); !sale_ids.empty()) {
    context_.propose_command(root_format::AlarmCommand{std::move(sale_ids)});
  }
  if (loss_detector_.is_checking()) {
    cuts_.propose_changes();
    return std::min(barriers_.get_deadline(), loss_detector_.get_deadline());
  }
  release_withheld_blocks();
  admin_.answer_sync_requests(loss_detector_.has_lost_commits() ? Status::kDataLoss : Status::kOk);
  admin_.propose_pause_times(now);
  // A sale that is due to close does so before the cut.
  const TimePoint schedule_deadline = schedule_.flush(now, [&](const auto& report) {
    // A shard repeats its reports in a new session.
    if (sessions_.has_session(report.shard, report.link)) {
      handle_session_message(report.shard, report.link, decode<ShardMessage>(report.message), now);
    }
  });
  cuts_.propose_cut(now);
  const TimePoint admin_deadline = admin_.propose_commands(now);
  return std::min({barriers_.get_deadline(), schedule_deadline, admin_deadline,
                   transfers_.flush(now), ticks_.propose_tick(now)});
}

void RootLeader::prefetch_state(std::uint8_t shard, const ShardMessage& message) const {
  if (const auto* returns = std::get_if<ReturnReport>(&message)) {
    transfers_.prefetch_stream(returns->sale_id, shard);
  } else if (const auto* prefix = std::get_if<PrefixReport>(&message)) {
    barriers_.prefetch_watch(prefix->sale_id, shard);
  } else if (const auto* deliveries = std::get_if<DeliveryReport>(&message)) {
    barriers_.prefetch_watch(deliveries->sale_id, shard);
  }
}

void RootLeader::handle_session_message(std::uint8_t shard, LinkKey link,
                                        const ShardMessage& message, TimePoint now) {
  if (const auto* report = std::get_if<Report>(&message)) {
    cuts_.add_report(shard, *report);
  } else if (const auto* prefix = std::get_if<PrefixReport>(&message)) {
    barriers_.handle_report(shard, *prefix);
  } else if (const auto* deliveries = std::get_if<DeliveryReport>(&message)) {
    barriers_.handle_report(shard, *deliveries);
  } else if (const auto* gaps = std::get_if<LateGapReport>(&message)) {
    barriers_.handle_report(shard, *gaps);
  } else if (const auto* reply = std::get_if<DeliveryBarrierReply>(&message)) {
    barriers_.handle_reply(shard, *reply);
  } else if (const auto* barrier = std::get_if<Barrier>(&message)) {
    confirmed_actions_.add_item([this, shard, link, number = barrier->number,
                                 time = context_.replica.get_clock().estimate_time(now)] {
      if (sessions_.has_session(shard, link)) {
        const bool is_checking = loss_detector_.is_checking() || blocks_.has_withheld_blocks();
        sessions_.send_message(shard, Barrier{number, is_checking, time});
      }
    });
  } else if (const auto* returns = std::get_if<ReturnReport>(&message)) {
    transfers_.handle_report(shard, *returns);
  } else if (const auto* changes = std::get_if<ChangeReport>(&message)) {
    cuts_.add_changes(shard, *changes);
  } else if (std::holds_alternative<JoinConfirmation>(message)) {
    loss_detector_.confirm_join(shard);
  } else if (const auto* memory = std::get_if<MemoryReport>(&message)) {
    admin_.set_memory_full(get_shard_group(shard), memory->is_full);
  } else if (const auto* loss = std::get_if<LossReport>(&message)) {
    if (const SaleRecord* record = context_.state.get_directory().find_by_id(loss->sale_id);
        record != nullptr && record->state < SaleState::kDeleted) {
      spdlog::critical("shard {} has lost committed keys of sale_id {}; stopping that sale", shard,
                       loss->sale_id);
      context_.propose_command(root_format::FailSaleCommand{loss->sale_id});
    }
    blocks_.record_lost_sale(loss->sale_id);
  }
}

void RootLeader::complete_join(std::uint8_t shard, LinkKey link, const Join& join, WallTime time) {
  if (!context_.shards.is_connected(link) ||
      !sessions_.start_session(shard, link, join.shard_term)) {
    return;
  }
  loss_detector_.check_join(shard, join);
  cuts_.restart_session(shard);
  JoinReply reply{
      .join_id = join.join_id, .changes = context_.state.list_changes(shard), .time = time};
  blocks_.restart_session(shard, join, reply);
  transfers_.restart_streams(shard, reply);
  sessions_.send_message(shard, reply);
  sessions_.send_message(shard, context_.state.get_tick());
  barriers_.restart_session(shard);
}

void RootLeader::propose_detected_loss() {
  if (const auto command = loss_detector_.take_command()) {
    context_.propose_command(*command);
    barriers_.declare_lost_commits();
  }
  // Only after that command does a change get a version that every child accepts.
  for (const SaleId sale_id : loss_detector_.take_contradicted_sales()) {
    stop_finished_sale(sale_id);
  }
}

void RootLeader::release_withheld_blocks() {
  if (loss_detector_.has_lost_commits()) {
    for (const SaleId sale_id : blocks_.discard_withheld_blocks()) {
      stop_finished_sale(sale_id);
    }
  } else if (blocks_.has_withheld_blocks()) {
    blocks_.release_withheld_blocks();
  }
}

void RootLeader::stop_finished_sale(SaleId sale_id) {
  const SaleRecord* record = context_.state.get_directory().find_by_id(sale_id);
  if (record != nullptr && !is_unfinished(*record) && record->state < SaleState::kDeleted) {
    spdlog::critical("the root may have lost the last seats of sale_id {}; stopping that sale",
                     sale_id);
    context_.propose_command(root_format::FailSaleCommand{sale_id});
  }
}

void RootLeader::start_reads(TimePoint now) {
  reads_.release_confirmed(
      [&](const auto& read) { barriers_.start_read(read.first, read.second, now); });
}

// The waits are measured from the last grant, so neither a slow commit nor a failover adds to them.
void RootLeader::start_alarms(TimePoint now) {
  const auto get_grant_age = [&](SaleId sale_id) -> Duration {
    const WallTime grant_time = context_.state.get_directory().find_by_id(sale_id)->sealed_at;
    const WallTime time = context_.replica.get_clock().estimate_time(now);
    return std::min<WallTime>(std::max(time, grant_time) - grant_time, kMaxAlarmWait / 1us) * 1us;
  };
  // No winner has a reply before the commit, however long that took.
  for (const SaleId sale_id : std::exchange(sealed_sales_, {})) {
    barriers_.start_alarm(sale_id, std::max(kMaxAlarmWait - get_grant_age(sale_id), kTargetDelay),
                          now);
  }
  // The previous leader's clock may have been ahead, and another failover may follow.
  for (const SaleId sale_id : std::exchange(inherited_alarms_, {})) {
    barriers_.start_alarm(sale_id, kDeliveryTimeout - get_grant_age(sale_id), now);
  }
}

}  // namespace tallytree
