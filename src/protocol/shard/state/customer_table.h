#pragma once

#include <optional>

#include "protocol/shard/state/chunked_array.h"
#include "protocol/shard/state/key_index.h"
#include "protocol/storage/shard_log.h"

namespace tallytree {

// Whether a customer may add a key.
enum class Allowance : std::uint8_t {
  kAvailable,
  // Only the customer's keys without a block exceed a limit, and they may get fewer seats or none.
  kReserved,
  kExhausted,
};

// One shard's counts of the customers of one tour, over all of its sales. A customer is known only
// by the hash of its tag under the tour's hash key, so the counts can outlive the keys of a deleted
// sale. See journal/customer-limit.md.
class CustomerTable {
 public:
  using CustomerIndex = std::uint32_t;

  // Stored in snapshots.
  struct Customer {
    std::uint64_t tag_hash = 0;
    // The seats and waitlist positions that have a block and have not returned.
    std::uint64_t seat_count = 0;
    // The keys that have got seats or positions.
    std::uint32_t claim_count = 0;
    // Of the keys that wait for their block.
    std::uint32_t reserved_seat_count = 0;
    std::uint32_t reserved_claim_count = 0;
  };

  explicit CustomerTable(TourId tour_id) : limits_{tour_id} {}

  // Returns the operation with the highest version.
  [[nodiscard]] const SetTourLimits& get_limits() const { return limits_; }
  void set_limits(const SetTourLimits& limits) {
    limits_ = limits.version >= limits_.version ? limits : limits_;
  }
  [[nodiscard]] const ChunkedArray<Customer>& get_customers() const { return customers_; }

  // Returns the number of the tour's sales that have had a MarkDeletion.
  [[nodiscard]] std::uint32_t get_deletion_count() const { return deletion_count_; }
  void add_deletions(std::uint32_t count) { deletion_count_ += count; }

  // Returns how much the stored size has grown since the last call.
  [[nodiscard]] std::uint64_t measure_growth() {
    return customers_.get_byte_count() - std::exchange(measured_size_, customers_.get_byte_count());
  }
  [[nodiscard]] std::uint64_t get_measured_size() const { return measured_size_; }

  // Each of these reads the memory that the previous one has prefetched.
  void prefetch_slots(std::uint64_t tag_hash) const { index_.prefetch_slots(tag_hash); }
  void prefetch_overflow(std::uint64_t tag_hash) const { index_.prefetch_overflow(tag_hash); }
  void prefetch_match(std::uint64_t tag_hash) const {
    if (const auto index = index_.find(tag_hash, [](KeyIndex::Location) { return true; })) {
      customers_.prefetch_element(*index);
    }
  }
  [[nodiscard]] std::optional<CustomerIndex> find_customer(std::uint64_t tag_hash) const {
    return index_.find(tag_hash, [this, tag_hash](KeyIndex::Location index) {
      return customers_[index].tag_hash == tag_hash;
    });
  }

  // `index` is nullopt for an unknown customer.
  [[nodiscard]] Allowance check_allowance(std::optional<CustomerIndex> index, Quantity quantity,
                                          const CustomerLimits& limits) const {
    const Customer customer = index ? customers_[*index] : Customer();
    const auto exceeds_limits = [&](std::uint64_t seat_count, std::uint64_t claim_count) {
      return (limits.max_seat_count != 0 && seat_count + quantity > limits.max_seat_count) ||
             (limits.max_claim_count != 0 && claim_count >= limits.max_claim_count);
    };
    if (!exceeds_limits(customer.seat_count + customer.reserved_seat_count,
                        std::uint64_t{customer.claim_count} + customer.reserved_claim_count)) {
      return Allowance::kAvailable;
    }
    return exceeds_limits(customer.seat_count, customer.claim_count) ? Allowance::kExhausted
                                                                     : Allowance::kReserved;
  }

  // Like find_customer. The result is valid until the table changes.
  [[nodiscard]] KeyIndex::Slot find_slot(std::uint64_t tag_hash) {
    return index_.find_slot(tag_hash, [this, tag_hash](KeyIndex::Location index) {
      return customers_[index].tag_hash == tag_hash;
    });
  }
  // Adds the Customers of a snapshot's piece.
  void load_customers(ByteView piece);
  // Also adds the customer if `slot`, which is that of `tag_hash`, is empty. Returns its index.
  CustomerIndex add_reservation(const KeyIndex::Slot& slot, std::uint64_t tag_hash,
                                Quantity quantity) {
    if (slot.is_empty()) {
      const auto index = static_cast<CustomerIndex>(customers_.size());
      slot.set_location(index);
      customers_.push_back(
          {.tag_hash = tag_hash, .reserved_seat_count = quantity, .reserved_claim_count = 1});
      return index;
    }
    const auto index = static_cast<CustomerIndex>(slot.get_location());
    Customer customer = customers_[index];
    customer.reserved_seat_count += quantity;
    ++customer.reserved_claim_count;
    customers_.set_element(index, customer);
    return index;
  }
  // Replaces a reservation of `quantity` with `seat_count` seats or positions.
  void end_reservation(CustomerIndex index, Quantity quantity, SeatCount seat_count,
                       bool counts_as_claim);
  void return_seats(CustomerIndex index, SeatCount seat_count);

 private:
  SetTourLimits limits_;
  KeyIndex index_{KeyIndex::kLargeTableCount};
  ChunkedArray<Customer> customers_;
  std::uint64_t measured_size_ = 0;
  std::uint32_t deletion_count_ = 0;
};

}  // namespace tallytree
