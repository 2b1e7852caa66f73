// The guarantees of docs/holds.md. Seats may move during the export, so each check needs only that
// one seat's rows are consistent and that the export started after the run.
#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "loadtest/check/check_context.h"
#include "loadtest/check/key_text.h"

namespace tallytree {
namespace {

using enum HoldStatus;

// What the clients of one key have sent and received.
struct KeyEvidence {
  RunTime first_sent_at = kNoTime;
  RunTime position_received_at = kNoTime;
  SeatCount position = 0;
  bool has_sent_confirmation = false;
  bool has_sent_release = false;
  // Confirmed, released or expired, as a reply has shown.
  std::optional<HoldStatus> final_status;
  bool has_holder_row = false;
  // From the key's holder rows, or else from its waitlist rows.
  std::optional<HoldStatus> exported_status;
  bool is_voided = false;
  // As HoldRecord::seat_checksum, over its holder rows.
  std::uint64_t seat_checksum = 0;
};

double get_p99_ms(std::vector<WallTime> delays) {
  if (delays.empty()) {
    return 0;
  }
  const auto rank = delays.begin() + (99 * std::ssize(delays) + 99) / 100 - 1;
  std::nth_element(delays.begin(), rank, delays.end());
  return static_cast<double>(*rank) / 1000;
}

// From the time at which an offer was due to the offer, and to its event.
struct OfferDelays {
  std::vector<WallTime> offers;
  std::vector<WallTime> events;
};

// Checks one sale, whose keys fit the processor's cache better than those of the whole run.
class HoldChecker {
 public:
  HoldChecker(CheckContext& context, SaleIndex sale, const ExportedHolds& holds)
      : context_(context), sale_(sale), holds_(holds) {}

  OfferDelays check_all(std::span<const ClaimRecord* const> claims,
                        std::span<const HoldRecord* const> records) {
    collect_evidence(claims, records);
    check_waitlist();
    check_holders();
    check_expiry_times();
    measure_offers();
    for (const ClaimRecord* claim : claims) {
      check_claim(*claim);
    }
    for (const HoldRecord* record : records) {
      check_record(*record);
    }
    context_.result.offer_count = delays_.offers.size();
    return std::move(delays_);
  }

 private:
  void report_key(Violation violation, KeyId key, std::string_view description) {
    add_violation(context_.result, violation, [&] {
      return fmt::format("sale {}, key {}: {}", context_.history.sales[sale_].name,
                         format_key(context_.history, key), description);
    });
  }

  void report_sale(Violation violation, std::string_view description) {
    add_violation(context_.result, violation, [&] {
      return fmt::format("sale {}: {}", context_.history.sales[sale_].name, description);
    });
  }

  [[nodiscard]] bool joins_waitlist(KeyId key) const {
    return derive_key_traits(context_.history.tour, key).joins_waitlist;
  }
  [[nodiscard]] bool is_declined(KeyId key) const {
    return context_.sales[sale_].declined_key == key;
  }

  void collect_evidence(std::span<const ClaimRecord* const> claims,
                        std::span<const HoldRecord* const> records) {
    for (const HolderRow& row : holds_.waitlist) {
      if (!row.is_foreign) {
        keys_.try_emplace(pack_key(row.key));
      }
    }
    for (const ClaimRecord* claim : claims) {
      if (const auto entry = keys_.find(pack_key(get_key_id(*claim))); entry != keys_.end()) {
        KeyEvidence& key = entry->second;
        key.first_sent_at = std::min(key.first_sent_at, claim->sent_at);
        if (claim->outcome == Outcome::kWaitlisted) {
          key.position_received_at = std::min(key.position_received_at, claim->completed_at);
        }
      }
    }
    for (const HoldRecord* record : records) {
      add_record(*record);
    }
  }

  void add_record(const HoldRecord& record) {
    if (record.action == HoldRecord::Action::kOfferEvent) {
      events_.emplace_back(record.completed_at, record.key_index);
      return;
    }
    KeyEvidence& key = keys_[pack_key({record.key_index, record.key_source})];
    key.has_sent_confirmation |= record.action == HoldRecord::Action::kConfirm;
    key.has_sent_release |= record.action == HoldRecord::Action::kRelease;
    if (record.outcome == Outcome::kGranted &&
        (record.status == kConfirmed || record.status == kReleased || record.status == kExpired)) {
      key.final_status = record.status;
    }
  }

  void check_waitlist() {
    RunTime first_reply_above = kNoTime;
    for (std::size_t index = holds_.waitlist.size(); index-- > 0;) {
      const HolderRow& row = holds_.waitlist[index];
      if (row.position != index + 1 || row.position > holds_.waitlist_capacity) {
        report_sale(Violation::kLedgerNotDense,
                    fmt::format("row {} has position {}", index + 1, row.position));
      }
      if (row.is_foreign) {
        continue;
      }
      if (!joins_waitlist(row.key) || is_declined(row.key)) {
        // The key was in flight at the last seat, and the shard has vacated its position.
        if (!is_returned(row.status) || row.seat != 0) {
          report_key(Violation::kOptionIgnored, row.key,
                     fmt::format("keeps position {} against its options", row.position));
        }
        continue;
      }
      KeyEvidence& key = keys_.at(pack_key(row.key));
      if (key.position != 0 && key.position != row.position + 1) {
        report_key(Violation::kKeyAppliedTwice, row.key, "has two waitlist entries");
      }
      key.position = row.position;
      key.exported_status = row.status;
      if (key.first_sent_at == kNoTime) {
        if (context_.result.is_history_complete) {
          report_key(Violation::kUnclaimedSeat, row.key, "has a position and was never sent");
        }
      } else if (is_before(context_, first_reply_above, key.first_sent_at) &&
                 (row.key.source != kHotKeySource || context_.result.is_history_complete)) {
        report_key(Violation::kOrderInversion, row.key,
                   "was first sent after a later position arrived");
      }
      first_reply_above = std::min(first_reply_above, key.position_received_at);
      const bool is_last_of_entry =
          index + 1 == holds_.waitlist.size() || holds_.waitlist[index + 1].key != row.key;
      if (row.status == kWaiting && is_last_of_entry && row.position <= holds_.offered_position) {
        report_key(Violation::kEntryPassedOver, row.key,
                   fmt::format("waits at position {} after offers through {}", row.position,
                               holds_.offered_position));
      }
    }
    if (holds_.is_stalled) {
      report_sale(Violation::kReturnedSeatLost,
                  "returned seats are not offered to the waiting entries");
    }
  }

  void check_holders() {
    SeatCount live_count = 0;
    for (std::size_t index = 0; index < holds_.holders.size(); ++index) {
      const HolderRow& row = holds_.holders[index];
      const bool has_successor =
          index + 1 < holds_.holders.size() && holds_.holders[index + 1].seat == row.seat;
      if (has_successor && !is_returned(row.status)) {
        report_key(Violation::kTwoHolders, row.key,
                   fmt::format("is {} at seat {}, which has a later holder",
                               format_hold_status(row.status), row.seat));
      }
      if (row.seat == 0 || row.seat > holds_.capacity) {
        report_key(Violation::kSeatOutOfRange, row.key,
                   fmt::format("holds seat {} of {}", row.seat, holds_.capacity));
      }
      live_count += is_returned(row.status) ? 0 : 1;
      if (row.position != 0 && (row.position > holds_.waitlist.size() ||
                                holds_.waitlist[row.position - 1].seat != row.seat ||
                                holds_.waitlist[row.position - 1].key != row.key)) {
        report_key(Violation::kTwoHolders, row.key,
                   fmt::format("holds seat {}, which position {} of the waitlist lacks", row.seat,
                               row.position));
      }
      if (!row.is_foreign && is_declined(row.key)) {
        if (!is_returned(row.status)) {
          report_key(Violation::kOptionIgnored, row.key, "keeps fewer seats than min_quantity");
        }
      } else if (!row.is_foreign) {
        check_status(row);
        keys_.at(pack_key(row.key)).seat_checksum += hash_number(row.seat + holds_.seat_offset);
      }
    }
    context_.result.returned_count += holds_.holders.size() - live_count;
    if (holds_.live_count && holds_.live_count != live_count) {
      report_sale(Violation::kReadInconsistent,
                  fmt::format("the ledger has {} live holders; the reads around it have {}",
                              live_count, *holds_.live_count));
    }
  }

  // An edit during the run applies only to later holds and offers, so both values of hold_seconds
  // are valid. Among the first grants, the former value cannot follow the edited one.
  void check_expiry_times() {
    const std::uint32_t former_seconds = context_.history.sales[sale_].hold_seconds;
    bool has_edited_grant = false;
    for (const HolderRow& row : holds_.holders) {
      if (row.is_foreign || is_declined(row.key)) {
        continue;
      }
      const bool is_first_grant = row.position == 0;
      if (row.expires_at == compute_expiry_time(row.granted_at, holds_.hold_seconds)) {
        has_edited_grant |= is_first_grant;
      } else if (former_seconds == 0 || (is_first_grant && has_edited_grant) ||
                 row.expires_at != compute_expiry_time(row.granted_at, former_seconds)) {
        report_key(Violation::kWrongStatus, row.key,
                   fmt::format("does not expire {} s after its grant", holds_.hold_seconds));
      }
    }
  }

  void check_status(const HolderRow& row) {
    KeyEvidence& key = keys_[pack_key(row.key)];
    key.has_holder_row = true;
    key.exported_status = row.status;
    key.is_voided = row.is_voided || row.status == kVoided;
    const bool is_complete = context_.result.is_history_complete;
    const std::optional<WallTime> expires_at = row.expires_at;
    if (key.final_status && key.final_status != row.status && row.status != kVoided) {
      report_key(
          key.final_status == kConfirmed ? Violation::kConfirmationLost : Violation::kWrongStatus,
          row.key,
          fmt::format("was told {} and is {}", format_hold_status(*key.final_status),
                      format_hold_status(row.status)));
    } else if (row.status == kExpired    ? !has_time_passed(expires_at, row.returned_at)
               : row.status == kReleased ? is_complete && !key.has_sent_release
                                         : row.status == kConfirmed && expires_at && is_complete &&
                                               !key.has_sent_confirmation) {
      report_key(Violation::kWrongStatus, row.key,
                 fmt::format("is {} without a cause", format_hold_status(row.status)));
    }
  }

  // An offer is due once all its seats have returned and it has its position.
  void measure_offers() {
    std::vector<WallTime> due_times(holds_.waitlist.size() + 1);
    for (std::size_t index = 1; index < holds_.holders.size(); ++index) {
      if (const SeatCount position = holds_.holders[index].position;
          position != 0 && position < due_times.size() &&
          holds_.holders[index - 1].seat == holds_.holders[index].seat) {
        due_times[position] = std::max(holds_.holders[index - 1].returned_at,
                                       holds_.waitlist[position - 1].granted_at);
      }
    }
    std::sort(events_.begin(), events_.end());
    std::vector<WallTime> offer_times(due_times.size());
    for (const HolderRow& row : holds_.holders) {
      offer_times[row.position < offer_times.size() ? row.position : 0] = row.granted_at;
    }
    auto event = events_.begin();
    for (SeatCount position = 1; position < due_times.size(); ++position) {
      if (due_times[position] == 0) {
        continue;
      }
      if (position < holds_.waitlist.size() &&
          holds_.waitlist[position].key == holds_.waitlist[position - 1].key) {
        due_times[position + 1] = std::max(due_times[position + 1], due_times[position]);
        continue;
      }
      delays_.offers.push_back(offer_times[position] - due_times[position]);
      event = std::find_if(event, events_.end(),
                           [position](const auto& other) { return other.second >= position; });
      if (event != events_.end()) {
        delays_.events.push_back(context_.history.start_time + event->first - due_times[position]);
      }
    }
  }

  void check_claim(const ClaimRecord& claim) {
    // Only a grant names its sale, so check_claims verifies the other replies.
    if (claim.has_sale_list != 0) {
      return;
    }
    if (claim.outcome == Outcome::kVoided || claim.outcome == Outcome::kReturned) {
      check_return(get_key_id(claim), claim.outcome == Outcome::kVoided);
    }
    if (claim.outcome != Outcome::kWaitlisted && claim.outcome != Outcome::kSoldOut) {
      return;
    }
    const auto key = keys_.find(pack_key(get_key_id(claim)));
    const SeatCount position = key == keys_.end() ? 0 : key->second.position;
    if (claim.outcome == Outcome::kWaitlisted) {
      if (position != claim.seat) {
        report_key(Violation::kLostSeat, get_key_id(claim),
                   fmt::format("received position {}; the waitlist has {}", claim.seat, position));
      }
    } else if (position != 0) {
      report_key(Violation::kRefusedKeyHasSeat, get_key_id(claim),
                 "has a position and received sold_out");
    } else if (holds_.waitlist.size() < holds_.waitlist_capacity &&
               joins_waitlist(get_key_id(claim)) && !is_declined(get_key_id(claim))) {
      report_key(Violation::kEarlySoldOut, get_key_id(claim),
                 "received sold_out while positions remained");
    }
  }

  // A reply has shown the key as voided, or else as released or expired.
  void check_return(KeyId key_id, bool is_void) {
    const auto entry = keys_.find(pack_key(key_id));
    const KeyEvidence key = entry == keys_.end() ? KeyEvidence() : entry->second;
    // An operator learns a key only from an export, and another client can void one without a row.
    const bool is_justified = !key.exported_status ? is_void && !context_.result.is_history_complete
                              : is_void && key.has_holder_row ? key.is_voided
                                                              : is_returned(*key.exported_status);
    if (!is_justified) {
      report_key(Violation::kWrongStatus, key_id,
                 fmt::format("was told {} and is {}", is_void ? "voided" : "released or expired",
                             key.exported_status ? format_hold_status(*key.exported_status)
                                                 : "not in the ledger"));
    }
  }

  void check_record(const HoldRecord& record) {
    if (record.action == HoldRecord::Action::kOfferEvent || record.outcome != Outcome::kGranted) {
      return;
    }
    const KeyId key = {record.key_index, record.key_source};
    const KeyEvidence& evidence = keys_.at(pack_key(key));
    // The generator looks up an entry only after the event that covers it.
    if (record.status == kWaiting) {
      report_key(Violation::kEntryPassedOver, key, "is waiting after the event of its offer");
    } else if (is_returned(record.status)) {
      // check_status has compared the other statuses with the holder rows.
      if (record.status == kVoided || !evidence.has_holder_row) {
        check_return(key, record.status == kVoided);
      }
    } else if (!evidence.has_holder_row) {
      report_key(Violation::kLostSeat, key, "was told of seats that the ledger lacks");
    } else if (record.seat_checksum != 0 && record.seat_checksum != evidence.seat_checksum) {
      report_key(Violation::kLostSeat, key, "was told of other seats than the ledger has for it");
    }
  }

  CheckContext& context_;
  SaleIndex sale_;
  const ExportedHolds& holds_;
  boost::unordered_flat_map<std::uint64_t, KeyEvidence> keys_;
  // The time and through_position of each `offered` event.
  std::vector<std::pair<RunTime, SeatCount>> events_;
  OfferDelays delays_;
};

}  // namespace

void check_holds(CheckContext& context) {
  context.result.has_holds =
      std::any_of(context.ledgers.begin(), context.ledgers.end(),
                  [](const ExportedLedger& ledger) { return ledger.holds.has_value(); });
  if (!context.result.has_holds) {
    return;
  }
  const auto claims = group_by_sale(context, context.history.claims);
  const auto records = group_by_sale(context, context.history.holds);
  std::vector<OfferDelays> delays(context.sales.size());
  check_concurrently(context, delays.size(), [&](CheckContext& part, std::size_t sale) {
    if (const std::optional<ExportedHolds>& holds = part.ledgers[sale].holds) {
      delays[sale] = HoldChecker(part, static_cast<SaleIndex>(sale), *holds)
                         .check_all(claims[sale], records[sale]);
    }
  });
  OfferDelays all;
  for (const auto& [offers, events] : delays) {
    all.offers.insert(all.offers.end(), offers.begin(), offers.end());
    all.events.insert(all.events.end(), events.begin(), events.end());
  }
  context.result.offer_p99_ms = get_p99_ms(std::move(all.offers));
  context.result.offer_event_p99_ms = get_p99_ms(std::move(all.events));
}

}  // namespace tallytree
