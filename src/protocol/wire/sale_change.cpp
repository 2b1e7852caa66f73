#include "protocol/wire/sale_change.h"

#include <algorithm>
#include <vector>

#include "protocol/wire/codec.h"

namespace tallytree {
namespace {

static_assert(boost::pfr::tuple_size_v<SaleRecord> == 23,
              "a new field of SaleRecord belongs in StateChange or in is_state_change");

// The encoding of a LedgerIndex is its representation in memory.
ByteView view_lengths(const std::vector<LedgerIndex>& lengths) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-reinterpret-cast)
  return {reinterpret_cast<const char*>(lengths.data()), lengths.size() * sizeof(LedgerIndex)};
}

void assign_lengths(ByteView list, std::vector<LedgerIndex>& lengths) {
  lengths.resize(list.size() / sizeof(LedgerIndex));
  Decoder decoder(list);
  std::ranges::generate(lengths, [&decoder] { return decoder.read<LedgerIndex>(); });
}

bool is_valid_change(const StateChange& change, const SaleRecord& record) {
  const std::size_t list_size = record.shard_count * sizeof(LedgerIndex);
  return change.state < SaleState::kDeleted &&
         change.final_lengths.size() == (is_sealed(change.state) ? list_size : 0) &&
         (change.seat_lengths.empty() || change.seat_lengths.size() == list_size);
}

}  // namespace

SaleChange create_sale_change(const SaleRecord& record, bool has_state) {
  SaleChange change{record.id, record.version, record.offered_position};
  if (has_state) {
    change.state = {record.control_version,
                    record.state,
                    record.sealed_at,
                    record.has_alarm_fired,
                    record.opening_count,
                    record.has_granted_last_seat,
                    record.paused_at,
                    record.is_movable,
                    view_lengths(record.final_lengths),
                    view_lengths(record.seat_lengths)};
  }
  return change;
}

// The fields that it does not compare are final, or part of a SaleChange. A receiver gets
// the StateChange only if it lacks the control_version.
bool is_state_change(const SaleRecord& previous, const SaleRecord& next) {
  return next.control_version == next.version && next.state < SaleState::kDeleted &&
         previous.settings == next.settings && previous.shard_count == next.shard_count &&
         previous.move_version == next.move_version && previous.added_count == next.added_count &&
         previous.can_extend_waitlist == next.can_extend_waitlist &&
         encode(previous.former_holds) == encode(next.former_holds);
}

void apply_sale_change(const SaleChange& change, SaleRecord& record) {
  if (const std::optional<StateChange>& state = change.state) {
    if (!is_valid_change(*state, record)) {
      throw DecodeError("sale change has an invalid state, or lengths for another shard_count");
    }
    record.control_version = state->control_version;
    record.state = state->state;
    record.sealed_at = state->sealed_at;
    record.has_alarm_fired = state->has_alarm_fired;
    record.opening_count = state->opening_count;
    record.has_granted_last_seat = state->has_granted_last_seat;
    record.paused_at = state->paused_at;
    record.is_movable = state->is_movable;
    assign_lengths(state->final_lengths, record.final_lengths);
    assign_lengths(state->seat_lengths, record.seat_lengths);
  }
  record.version = change.version;
  record.offered_position = change.offered_position;
}

}  // namespace tallytree
