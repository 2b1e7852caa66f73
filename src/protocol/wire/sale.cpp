#include "protocol/wire/sale.h"

#include <sodium/crypto_shorthash_siphash24.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <utility>

#include "base/node_id.h"

#include "base/printable_text.h"

namespace tallytree {
namespace {

bool is_dot_segment(std::string_view text) { return text == "." || text == ".."; }

// Tests the 16 bytes of two words at once.
bool has_only_name_characters(std::uint64_t first_word, std::uint64_t second_word) {
  using ByteVector = std::uint8_t __attribute__((vector_size(16)));
  using WordVector = std::uint64_t __attribute__((vector_size(16)));
  const auto bytes = std::bit_cast<ByteVector>(WordVector{first_word, second_word});
  const auto errors =
      std::bit_cast<WordVector>(((bytes | 0x20) - 'a' > 'z' - 'a') & (bytes - '0' > ':' - '0') &
                                (bytes - '-' > '.' - '-') & (bytes != '_'));
  return (errors[0] | errors[1]) == 0;
}

}  // namespace

bool is_valid_sale_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxSaleNameSize || is_dot_segment(name)) {
    return false;
  }
  constexpr std::size_t kWordSize = sizeof(std::uint64_t);
  if (name.size() < kWordSize) {
    // A repeated byte fills the word.
    std::uint64_t word = 0;
    for (std::size_t index = 0; index < kWordSize; ++index) {
      word = word << 8U | static_cast<std::uint8_t>(name[std::min(index, name.size() - 1)]);
    }
    return has_only_name_characters(word, word);
  }
  // The last words overlap, because a loop over the bytes would mispredict its end in a batch of
  // many sales.
  const auto load_word = [name](std::size_t offset) {
    std::uint64_t word = 0;
    std::memcpy(&word, &name[std::min(offset, name.size() - kWordSize)], kWordSize);
    return word;
  };
  bool is_valid = true;
  for (std::size_t offset = 0; offset < name.size(); offset += 2 * kWordSize) {
    is_valid &= has_only_name_characters(load_word(offset), load_word(offset + kWordSize));
  }
  return is_valid;
}

bool is_valid_key(std::string_view key) {
  return !key.empty() && key.size() <= kMaxKeySize && !is_dot_segment(key) &&
         is_printable_text(key, ' ');
}

bool is_valid_settings(const SaleSettings& settings) {
  return settings.capacity >= 1 && settings.capacity <= kMaxCapacity &&
         settings.max_quantity >= 1 && settings.max_quantity <= kMaxQuantity &&
         settings.hold_seconds <= kMaxHoldSeconds &&
         settings.waitlist_capacity <= kMaxWaitlistCapacity && settings.first_seat >= 1 &&
         settings.first_seat <= kMaxCapacity && has_valid_seat_numbers(settings);
}

SaleSettings merge_edit(SaleSettings settings, const SaleEdit& edit) {
  settings.capacity = edit.capacity.value_or(settings.capacity);
  settings.max_quantity = edit.max_quantity.value_or(settings.max_quantity);
  settings.opens_at = edit.opens_at.value_or(settings.opens_at);
  settings.closes_at = edit.closes_at.value_or(settings.closes_at);
  settings.hold_seconds = edit.hold_seconds.value_or(settings.hold_seconds);
  settings.waitlist_capacity = edit.waitlist_capacity.value_or(settings.waitlist_capacity);
  settings.first_seat = edit.first_seat.value_or(settings.first_seat);
  return settings;
}

bool is_valid_edit(const SaleEdit& edit) {
  // The root checks the combination of capacity and first_seat.
  SaleSettings settings = merge_edit({.capacity = 1}, edit);
  const SeatCount first_seat = std::exchange(settings.first_seat, 1);
  return is_valid_settings(settings) &&
         is_valid_settings({.capacity = 1, .first_seat = first_seat});
}

bool is_valid_conflict(const SaleConflict& conflict) {
  return conflict.rule <= ConflictRule::kNeedsEdit && conflict.field <= SettingsField::kNone &&
         (conflict.state ? conflict.state <= SaleState::kFailed
                         : conflict.field != SettingsField::kNone);
}

bool is_valid_record(const SaleRecord& record) {
  return is_valid_sale_name(record.name) && is_valid_settings(record.settings) &&
         record.state <= SaleState::kFailed && record.shard_count >= 1 &&
         record.shard_count <= kMaxShardCount && record.added_count < record.settings.capacity &&
         (record.tour_id == 0 ? record.tour.empty() : is_valid_sale_name(record.tour)) &&
         (record.seat_lengths.empty() || record.seat_lengths.size() == record.shard_count) &&
         record.final_lengths.size() == (is_sealed(record.state) ? record.shard_count : 0U);
}

std::uint32_t get_block_hold_seconds(const SaleRecord& record, SeatNumber first_seat) {
  const auto former =
      std::ranges::lower_bound(record.former_holds, first_seat, {}, &FormerHold::last_seat);
  return former == record.former_holds.end() ? record.settings.hold_seconds : former->hold_seconds;
}

std::string_view format_sale_state(SaleState state) {
  constexpr std::array<std::string_view, 8> kNames = {"scheduled", "open",   "paused",  "open",
                                                      "sold_out",  "closed", "deleted", "failed"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::optional<Status> find_hold_refusal(HoldStatus status) {
  if (!is_returned(status)) {
    return std::nullopt;
  }
  return status == HoldStatus::kReleased  ? Status::kReleased
         : status == HoldStatus::kExpired ? Status::kExpired
                                          : Status::kVoided;
}

void HoldCounts::add_counts(const HoldCounts& other) {
  std::transform(counts.begin(), counts.end(), other.counts.begin(), counts.begin(), std::plus());
  position_count += other.position_count;
}

SeatCount HoldCounts::get_live_count() const {
  return (*this)[HoldStatus::kHeld] + (*this)[HoldStatus::kConfirmed] +
         (*this)[HoldStatus::kOffered];
}

std::uint64_t hash_claim_key(const HashKey& hash_key, std::string_view key) {
  std::array<unsigned char, crypto_shorthash_siphash24_BYTES> digest{};
  crypto_shorthash_siphash24(digest.data(), reinterpret_cast<const unsigned char*>(key.data()),
                             key.size(), hash_key.data());
  return std::bit_cast<std::uint64_t>(digest);
}

}  // namespace tallytree
