#include "server/node/sale_ranking.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace tallytree {
namespace {

constexpr Duration kMinSampleInterval = 1s;
constexpr std::chrono::duration<double> kScoreHalfLife = 30s;
// Below this, a finished sale ranks as if it had no grants. It stays long enough for a scrape of
// its final count.
constexpr double kMinFinishedScore = 0.25;

struct Candidate {
  double score = 0;
  // Lowest for the sale that changed last.
  std::size_t change_index = 0;
  SaleSummary sale;
};

bool has_higher_rank(const Candidate& left, const Candidate& right) {
  return std::tie(left.score, left.sale.is_in_progress, right.change_index) >
         std::tie(right.score, right.sale.is_in_progress, left.change_index);
}

}  // namespace

const std::vector<SaleSummary>& SaleRanking::select_sales(const SaleSource& visit_sales,
                                                          TimePoint now) {
  if (activities_.size() > kMaxSaleCount && now - *sample_time_ < kMinSampleInterval) {
    return selected_sales_;
  }
  const double decay = std::exp2(-((now - sample_time_.value_or(now)) / kScoreHalfLife));
  std::size_t sale_count = 0;
  // A heap with the lowest rank in front.
  std::vector<Candidate> candidates;
  visit_sales([&](const SaleSummary& sale) {
    Activity& activity = activities_[sale.id];
    std::uint64_t new_count =
        sale.granted_count - std::min(sale.granted_count, activity.granted_count);
    if (!sample_time_) {
      // The age of these grants is unknown.
      new_count = sale.is_in_progress && new_count > 0 ? 1 : 0;
    }
    double score = activity.score * decay + static_cast<double>(new_count);
    score = sale.is_in_progress || score >= kMinFinishedScore ? score : 0;
    activity = {sale.granted_count, score, now};
    ++sale_count;
    if (candidates.size() == kMaxSaleCount) {
      // Among equals, the earlier one has the higher rank.
      const Candidate& lowest = candidates.front();
      if (std::tie(score, sale.is_in_progress) <=
          std::tie(lowest.score, lowest.sale.is_in_progress)) {
        return;
      }
      std::ranges::pop_heap(candidates, has_higher_rank);
      candidates.pop_back();
    }
    candidates.push_back({score, sale_count, sale});
    std::ranges::push_heap(candidates, has_higher_rank);
  });
  if (sale_count < activities_.size()) {
    erase_if(activities_, [now](const auto& entry) { return entry.second.sample_time != now; });
  }
  sample_time_ = now;
  std::ranges::sort_heap(candidates, has_higher_rank);
  selected_sales_.clear();
  for (Candidate& candidate : candidates) {
    selected_sales_.push_back(std::move(candidate.sale));
  }
  return selected_sales_;
}

}  // namespace tallytree
