#include "protocol/root/leader/cut_builder.h"

#include <utility>
#include <vector>

#include "base/bit_mask.h"
#include "protocol/storage/convert_fields.h"

namespace tallytree {
namespace {

static_assert(kHasSameFields<LedgerReport, root_format::Report> &&
                  sizeof(LedgerChange) == sizeof(root_format::Change),
              "a CutSection stores the elements of a Report and a ChangeReport as they arrive");

template <class Element>
void validate_list(ByteView list) {
  if (list.size() % get_encoded_size(Element()) != 0) {
    throw DecodeError("report of a shard ends within an element");
  }
}

// Returns the last LedgerReport of each sale in `list`, in the order of their first ones.
Bytes merge_reports(ByteView list) {
  std::vector<LedgerReport> reports;
  boost::unordered_flat_map<SaleId, std::size_t> indexes;
  visit_packed_list<LedgerReport>(list, [&](const LedgerReport& report) {
    const std::size_t index = indexes.try_emplace(report.sale_id, reports.size()).first->second;
    reports.resize(indexes.size());
    reports[index] = report;
  });
  return pack_list(reports);
}

}  // namespace

void CutBuilder::add_report(std::uint8_t shard, const Report& report) {
  validate_list<LedgerReport>(report.ledgers);
  Bytes& reports = pending_sections_.at(shard).reports;
  reports.append(report.ledgers);
  reporting_shards_ |= get_group_bit(shard);
  // The check can last for any time, and the cut after it must fit in a log entry.
  if (reports.size() > 2 * kMaxLiveSaleCount * get_encoded_size(LedgerReport())) {
    reports = merge_reports(reports);
  }
}

void CutBuilder::add_changes(std::uint8_t shard, const ChangeReport& report) {
  validate_list<LedgerChange>(report.changes);
  PendingSection& section = pending_sections_.at(shard);
  section.changes.append(report.changes);
  section.report_number = report.number;
  changed_shards_ |= get_group_bit(shard);
}

void CutBuilder::restart_session(std::uint8_t shard) {
  pending_sections_.at(shard).report_number.reset();
  std::erase_if(proposed_changes_, [shard](const auto& changes) { return changes.shard == shard; });
}

void CutBuilder::acknowledge_changes() {
  for (; !proposed_changes_.empty() &&
         proposed_changes_.front().index <= context_.replica.get_applied_index();
       proposed_changes_.pop_front()) {
    const ProposedChanges& changes = proposed_changes_.front();
    sessions_.send_message(changes.shard, ChangeAcknowledgement{changes.report_number});
  }
}

void CutBuilder::propose_cut(TimePoint now) {
  if (const GroupMask shards = std::exchange(reporting_shards_, 0) | changed_shards_; shards != 0) {
    propose_sections({context_.replica.get_clock().estimate_time(now)}, shards, true);
  }
}

void CutBuilder::propose_changes() {
  if (changed_shards_ != 0) {
    propose_sections({.counter = root_format::CutCounter::kChanges}, changed_shards_, false);
  }
}

void CutBuilder::propose_sections(root_format::CutCommand command, GroupMask shards,
                                  bool has_reports) {
  sections_.clear();
  const auto append_section = [&](std::uint8_t shard) {
    PendingSection& section = pending_sections_.at(shard);
    append_encoded(sections_, root_format::CutSection{
                                  shard, has_reports ? ByteView(section.reports) : ByteView(),
                                  section.changes});
    section.changes.clear();
    if (has_reports) {
      section.reports.clear();
    }
  };
  // The first shard rotates, so that the last seats favour none.
  const GroupMask last_shards = get_group_bit(cut_count_++ % context_.shard_counts.configured) - 1;
  visit_bits(shards & ~last_shards, append_section);
  visit_bits(shards & last_shards, append_section);
  command.sections = sections_;
  const raft::LogIndex index = context_.propose_command(command);
  visit_bits(std::exchange(changed_shards_, 0), [&](std::uint8_t shard) {
    if (const auto number = pending_sections_.at(shard).report_number) {
      proposed_changes_.push_back({index, shard, *number});
    }
  });
}

}  // namespace tallytree
