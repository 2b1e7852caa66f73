#include "protocol/root/sale_summaries.h"

namespace tallytree {
namespace {

bool is_in_progress(SaleState state) {
  return state == SaleState::kOpen || state == SaleState::kPaused || state == SaleState::kSealed;
}

}  // namespace

std::vector<SaleSummary> summarize_sales(const RootState& state, std::size_t max_count) {
  const auto& records = state.get_directory().get_records();
  std::vector<SaleSummary> summaries;
  for (const bool selects_in_progress : {true, false}) {
    for (auto entry = records.rbegin(); entry != records.rend() && summaries.size() < max_count;
         ++entry) {
      const SaleRecord& record = *entry->second;
      if (record.state != SaleState::kDeleted &&
          is_in_progress(record.state) == selects_in_progress) {
        summaries.push_back({record.name, format_sale_state(get_seat_state(record)),
                             record.settings.capacity,
                             state.get_allocations().at(record.id).granted});
      }
    }
  }
  return summaries;
}

}  // namespace tallytree
