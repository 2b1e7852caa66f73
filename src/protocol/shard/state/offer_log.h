#pragma once

#include "protocol/shard/state/number_runs.h"
#include "protocol/shard/state/sorted_array.h"

namespace tallytree {

// Every offer that one ledger has ever made.
class OfferLog {
 public:
  struct Holder {
    SeatNumber seat = 0;
    LedgerIndex index = 0;

    [[nodiscard]] std::uint64_t get_key() const {
      return (std::uint64_t{seat.get_value()} << 32U) | index.get_value();
    }
  };

  // Precondition: the index of `offer` is above all earlier ones.
  void append_offer(const NumberEvent& offer) {
    events_.append_events(offer);
    holders_.insert_element({offer.number, offer.index});
  }

  [[nodiscard]] const NumberRuns& get_events() const { return events_; }
  // Returns a cursor over the offers from `first` on, by seat and then by ledger index.
  [[nodiscard]] SortedArray<Holder>::Cursor seek_holder(const Holder& first) const {
    return holders_.seek_key(first.get_key());
  }

 private:
  NumberRuns events_;
  SortedArray<Holder> holders_;
};

}  // namespace tallytree
