#include "protocol/storage/root_snapshot.h"

#include <utility>

#include "protocol/storage/convert_fields.h"
#include "protocol/storage/legacy/root_snapshot.h"

namespace tallytree::root_format {
namespace {

constexpr std::size_t kPieceSize = std::size_t{60} << 10U;
// Of SnapshotHeader::format.
constexpr std::size_t kFormatOffset = 37;

class CurrentSaleReader final : public SaleReader {
 public:
  explicit CurrentSaleReader(std::size_t tour_count) : tour_count_(tour_count) {}

  void read_piece(ByteView piece, const SaleVisitor& visit) override {
    pending_bytes_.append(piece);
    ByteView remainder = pending_bytes_;
    while (remainder.size() >= sizeof(std::uint32_t)) {
      Decoder decoder(remainder);
      const auto size = decoder.read<std::uint32_t>();
      if (decoder.get_remainder().size() < size) {
        break;
      }
      if (tours.size() < tour_count_) {
        tours.push_back(decode_extensible<Tour>(decoder.read_bytes(size)));
      } else {
        visit(decode_extensible<Sale>(decoder.read_bytes(size)));
      }
      remainder = decoder.get_remainder();
    }
    pending_bytes_.erase(0, pending_bytes_.size() - remainder.size());
  }

 private:
  std::size_t tour_count_;
  Bytes pending_bytes_;
};

}  // namespace

SnapshotWriter::SnapshotWriter(SnapshotHeader header, std::vector<SharedBytes> tombstone_pieces)
    : pieces_(std::move(tombstone_pieces)) {
  header.format = kSnapshotFormat;
  header.tombstone_piece_count = static_cast<std::uint32_t>(pieces_.size());
  pieces_.insert(pieces_.begin(), share_bytes(encode(header)));
}

template <class Record>
void SnapshotWriter::append_record(const Record& record) {
  append_encoded(pending_bytes_, static_cast<std::uint32_t>(get_encoded_size(record)), record);
  ByteView remainder = pending_bytes_;
  for (; remainder.size() >= kPieceSize; remainder.remove_prefix(kPieceSize)) {
    pieces_.push_back(arena_.copy_bytes(remainder.substr(0, kPieceSize)));
  }
  pending_bytes_.erase(0, pending_bytes_.size() - remainder.size());
}

void SnapshotWriter::append_tour(const Tour& tour) { append_record(tour); }

void SnapshotWriter::append_sale(const Sale& sale) { append_record(sale); }

std::vector<SharedBytes> SnapshotWriter::take_pieces() {
  if (!pending_bytes_.empty()) {
    pieces_.push_back(share_bytes(std::exchange(pending_bytes_, {})));
  }
  return std::move(pieces_);
}

OpenedSnapshot open_snapshot(ByteView first_piece) {
  if (first_piece.size() <= kFormatOffset ||
      static_cast<std::uint8_t>(first_piece[kFormatOffset]) < kSnapshotFormat) {
    return open_legacy_snapshot(first_piece);
  }
  const auto header = decode_extensible<SnapshotHeader>(first_piece);
  return {header, std::make_unique<CurrentSaleReader>(header.tour_count)};
}

}  // namespace tallytree::root_format
