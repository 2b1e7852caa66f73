// Recovery must yield a well-formed state from any files, and the same state when it runs again.
// Each input field is an operation that builds the data directory. Payloads get valid checksums,
// so that the code behind the checksum is reached.
#include <algorithm>

#include "base/invariant.h"
#include "fuzzer.h"
#include "io/storage/recovery.h"
#include "support/store_model.h"
#include "support/temporary_directory.h"

namespace tallytree::fuzz {
namespace {

using namespace storage;

constexpr std::size_t kMaxOperationCount = 24;
constexpr NodeId kNodeId{Role::kShard, 0, 0};

enum class Operation : std::uint8_t {
  kAddLogRecord,
  kAddSnapshotRecord,
  // Adds a snapshot record after setting its log_start to the end of the log.
  kAddSnapshotHeader,
  kStartSegment,
  kAddRawBytes,
  kCorruptByte,
  kTruncateFile,
  kCount,
};

struct FileOffset {
  std::uint8_t file_index = 0;
  std::uint16_t offset = 0;
};

class ImageBuilder {
 public:
  explicit ImageBuilder(RecordChain chain) : snapshot_chain_(chain), log_chain_(chain) {}

  void apply_operation(Operation operation, ByteView argument) {
    const SharedBytes payload{nullptr, argument};
    if (operation == Operation::kAddLogRecord) {
      files_.back() += encoder_.encode_record(argument, log_chain_);
    } else if (operation == Operation::kAddSnapshotRecord) {
      files_.front() += encoder_.encode_record(argument, snapshot_chain_);
    } else if (operation == Operation::kAddSnapshotHeader) {
      auto header = decode_payload<SnapshotHeader>(payload).value_or(SnapshotHeader());
      header.log_start = {files_.size() - 1, files_.back().size(), log_chain_};
      files_.front() += encoder_.encode_record(encode_payload(header), snapshot_chain_);
    } else if (operation == Operation::kStartSegment) {
      files_.emplace_back();
    } else if (operation == Operation::kAddRawBytes) {
      files_.back() += argument;
    } else if (const auto target = decode_payload<FileOffset>(payload)) {
      Bytes& file = files_[target->file_index % files_.size()];
      if (operation == Operation::kTruncateFile) {
        file.resize(target->offset);
      } else if (target->offset < file.size()) {
        file[target->offset] ^= 1;
      }
    }
  }

  void write_files(const DataDirectory& directory) const {
    directory.remove_file(directory.get_snapshot_path());
    for (const SegmentNumber number : directory.list_segments()) {
      directory.remove_file(directory.get_segment_path(number));
    }
    for (SegmentNumber number = 0; number < files_.size(); ++number) {
      if (!files_[number].empty()) {
        directory
            .create_file(number == 0 ? directory.get_snapshot_path()
                                     : directory.get_segment_path(number))
            .write_at(0, files_[number]);
      }
    }
  }

 private:
  // The snapshot, then the segments.
  std::vector<Bytes> files_{2};
  RecordEncoder encoder_;
  RecordChain snapshot_chain_;
  RecordChain log_chain_;
};

}  // namespace

std::vector<Bytes> create_seeds() {
  const auto encode_append = [](raft::LogIndex first_index, raft::Term term) {
    return encode(Operation::kAddLogRecord) +
           encode_payload(
               LogRecord{{term, 1}, first_index - 1, first_index, {{term, "a"}, {term, "bc"}}});
  };
  const Bytes header = encode_payload(SnapshotHeader{3, 2, {2, 1}, {}, 3});
  const Bytes pieces =
      encode(Operation::kAddSnapshotRecord, std::vector<ByteView>{"one", "", "three"});
  const Bytes new_segment = encode(Operation::kStartSegment);
  return {join_fields({encode_append(1, 1), new_segment, encode_append(2, 2), encode_append(4, 2),
                       encode(Operation::kCorruptByte, FileOffset{2, 4120})}),
          join_fields({encode_append(1, 1), encode(Operation::kAddSnapshotHeader) + header, pieces,
                       encode_append(3, 2), new_segment, encode_append(5, 3),
                       encode(Operation::kTruncateFile, FileOffset{2, 9000})}),
          join_fields({encode(Operation::kAddSnapshotRecord) + header, pieces,
                       encode(Operation::kAddRawBytes) + "bytes"})};
}

void run_input(ByteView input) {
  static const TemporaryDirectory kTemporaryDirectory;
  static const DataDirectory kDirectory(kTemporaryDirectory.get_path(), "cluster", kNodeId);

  std::vector<ByteView> fields = split_fields(input);
  fields.resize(std::min(fields.size(), kMaxOperationCount));
  ImageBuilder builder(kDirectory.get_initial_chain());
  for (const ByteView field : fields) {
    const int operation = static_cast<std::uint8_t>(field[0]) % static_cast<int>(Operation::kCount);
    builder.apply_operation(static_cast<Operation>(operation), field.substr(1));
  }
  builder.write_files(kDirectory);

  StoreModel first_model;
  StoreModel second_model;
  RecoveredStore store = recover_store(kDirectory, first_model);
  TALLYTREE_ASSERT(store.log.get_last_index() == first_model.get_last_index());
  TALLYTREE_ASSERT(recover_store(kDirectory, second_model).snapshot_size == store.snapshot_size);
  TALLYTREE_ASSERT(first_model.describe_state() == second_model.describe_state());
  TALLYTREE_ASSERT(store.log.compact_to(first_model.commit_index).total_size <=
                   store.log.get_total_size());
}

}  // namespace tallytree::fuzz
