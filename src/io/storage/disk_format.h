// The record payloads, encoded by wire/codec.h. Changing a field requires a new kFormatVersion.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <type_traits>
#include <vector>

#include "io/storage/record.h"
#include "protocol/raft/log_store.h"
#include "protocol/wire/codec.h"

namespace tallytree::storage {

inline constexpr std::uint32_t kFormatVersion = 7;
// A directory of this or a later version is upgraded by its first write. Its records stay valid.
inline constexpr std::uint32_t kFirstFormatVersion = 1;

// Numbers the segments of a data directory, from 1.
using SegmentNumber = std::uint64_t;

// The point before a log record. The record is at `offset`, or else starts the next segment.
struct LogPosition {
  SegmentNumber segment_number = 0;
  std::uint64_t offset = 0;
  RecordChain chain;
};

struct StoredEntry {
  raft::Term term = 0;
  ByteView command;
};

// The payload of a segment's record: the combined effect of the writes of one group commit.
struct LogRecord {
  raft::HardState hard_state;
  raft::LogIndex commit_index = 0;
  // The index of entries.front(), or 0 if there are no entries.
  raft::LogIndex first_index = 0;
  std::vector<StoredEntry> entries;
};

// The payload of a snapshot's first record. Each later payload is a vector of pieces.
struct SnapshotHeader {
  raft::LogIndex last_index = 0;
  raft::Term last_term = 0;
  raft::HardState hard_state;
  // Where replay continues after the snapshot.
  LogPosition log_start;
  std::uint64_t piece_count = 0;
};

// The fields that format 1 stores, in order. Format 2 appends hard_state.incarnations, so a payload
// that ends after these fields is of format 1. Later formats append reserved_term, and then
// is_log_incomplete with majority_losses; a payload omits a suffix of those that has only zeros.
template <class T>
[[nodiscard]] auto tie_format_1_fields(T& value) {
  auto& state = value.hard_state;
  if constexpr (std::is_same_v<std::remove_const_t<T>, LogRecord>) {
    return std::tie(state.term, state.voted_for, value.commit_index, value.first_index,
                    value.entries);
  } else {
    return std::tie(value.last_index, value.last_term, state.term, state.voted_for, value.log_start,
                    value.piece_count);
  }
}

// Appends the stored form of a LogRecord or a SnapshotHeader to `output`.
template <class T>
void append_payload(Bytes& output, const T& value) {
  std::apply([&](const auto&... fields) { append_encoded(output, fields...); },
             tie_format_1_fields(value));
  const GroupIncarnations& incarnations = value.hard_state.incarnations;
  const bool has_losses = value.hard_state.is_log_incomplete ||
                          value.hard_state.majority_losses != raft::MajorityLosses{};
  const bool has_reserved_term = has_losses || value.hard_state.reserved_term > 0;
  const std::size_t count = has_reserved_term ? kMaxReplicaCount : infer_group_size(incarnations);
  for (std::size_t index = 0; index < count; ++index) {
    append_encoded(output, incarnations.at(index));
  }
  if (has_reserved_term) {
    append_encoded(output, value.hard_state.reserved_term);
  }
  if (has_losses) {
    append_encoded(output, value.hard_state.is_log_incomplete, value.hard_state.majority_losses);
  }
}

template <class T>
[[nodiscard]] Bytes encode_payload(const T& value) {
  Bytes output;
  append_payload(output, value);
  return output;
}

// The inverse of append_payload. Throws DecodeError.
template <class T>
[[nodiscard]] T decode_versioned_payload(ByteView payload) {
  T value;
  Decoder decoder(payload);
  std::apply([&decoder](auto&... fields) { (decoder.read_into(fields), ...); },
             tie_format_1_fields(value));
  std::uint32_t incarnation_count = 0;
  for (; !decoder.is_empty() && incarnation_count < kMaxReplicaCount; ++incarnation_count) {
    decoder.read_into(value.hard_state.incarnations.at(incarnation_count));
  }
  if (!decoder.is_empty()) {
    decoder.read_into(value.hard_state.reserved_term);
  }
  if (!decoder.is_empty()) {
    decoder.read_into(value.hard_state.is_log_incomplete);
    decoder.read_into(value.hard_state.majority_losses);
  }
  if (!decoder.is_empty() || (incarnation_count > 0 && !is_valid_group_size(incarnation_count))) {
    throw DecodeError("payload does not end with 0, 3 or 5 incarnations");
  }
  return value;
}

// Returns nullopt if `payload` is absent or malformed. Views in the result point into `payload`.
template <class T>
[[nodiscard]] std::optional<T> decode_payload(const std::optional<SharedBytes>& payload) {
  if (!payload) {
    return std::nullopt;
  }
  try {
    if constexpr (requires(T value) { value.hard_state; }) {
      return decode_versioned_payload<T>(payload->view);
    } else {
      return decode<T>(payload->view);
    }
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

}  // namespace tallytree::storage
