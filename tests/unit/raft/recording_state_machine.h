#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "protocol/raft/state_machine.h"
#include "protocol/wire/codec.h"

namespace tallytree::raft {

struct AppliedEntry {
  LogIndex index = 0;
  Term term = 0;
  Bytes command;

  friend bool operator==(const AppliedEntry&, const AppliedEntry&) = default;
};

// A state machine whose state is the list of the entries applied to it.
class RecordingStateMachine final : public StateMachine {
 public:
  static constexpr std::size_t kEntriesPerPiece = 8;

  void apply_entry(const LogEntry& entry) override {
    add_entry({entry.index, entry.term, Bytes(entry.command.view)});
  }

  [[nodiscard]] std::vector<SharedBytes> create_snapshot() const override {
    std::vector<SharedBytes> pieces;
    Bytes piece;
    for (std::size_t index = 0; index < entries.size(); ++index) {
      append_encoded(piece, entries[index]);
      if ((index + 1) % kEntriesPerPiece == 0 || index + 1 == entries.size()) {
        pieces.push_back(share_bytes(std::exchange(piece, {})));
      }
    }
    return pieces;
  }

  // An underestimate, so that the log is compacted although the state holds every command.
  [[nodiscard]] std::uint64_t estimate_snapshot_size() const override {
    return entries.size() * sizeof(AppliedEntry) / 4;
  }

  [[nodiscard]] std::unique_ptr<SnapshotLoader> create_loader() override {
    return std::make_unique<Loader>(*this);
  }

  std::vector<AppliedEntry> entries;
  std::size_t loaded_snapshot_count = 0;
  // Called with the offset in `entries` of each applied or loaded entry.
  std::function<void(std::size_t, const AppliedEntry&)> entry_observer;

 private:
  class Loader final : public SnapshotLoader {
   public:
    explicit Loader(RecordingStateMachine& state_machine) : state_machine_(state_machine) {}

    void add_piece(ByteView piece) override {
      for (Decoder decoder(piece); !decoder.is_empty();) {
        entries_.push_back(decoder.read<AppliedEntry>());
      }
    }

    void finish_loading() override {
      ++state_machine_.loaded_snapshot_count;
      state_machine_.entries.clear();
      for (AppliedEntry& entry : entries_) {
        state_machine_.add_entry(std::move(entry));
      }
    }

   private:
    RecordingStateMachine& state_machine_;
    std::vector<AppliedEntry> entries_;
  };

  void add_entry(AppliedEntry entry) {
    if (entry_observer) {
      entry_observer(entries.size(), entry);
    }
    entries.push_back(std::move(entry));
  }
};

}  // namespace tallytree::raft
