#include "protocol/gateway/list_void.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "protocol/gateway/admin_steps.h"
#include "protocol/gateway/operations.h"
#include "protocol/gateway/sale_list.h"

namespace tallytree {
namespace {

bool has_confirmed_seats(const OperationResult& lookup) {
  const auto* state = std::get_if<ClaimState>(&lookup.value);
  return lookup.status == Status::kGranted ||
         (state != nullptr && state->status == HoldStatus::kConfirmed);
}

class ListVoid : public std::enable_shared_from_this<ListVoid> {
 public:
  ListVoid(TaskRunner& runner, TaskPointer task, VoidListedKey operation)
      : runner_(runner), task_(std::move(task)), operation_(std::move(operation)) {}

  // Precondition: the directory has every listed sale that existed at the start of the task.
  void start_requests() {
    const SaleList list = split_sale_list(operation_.sale_list).value();
    const SaleDirectory& directory = runner_.get_directory();
    std::optional<Status> refusal;
    // One pinned sale fixes the shards of the whole tour.
    bool is_movable = true;
    sales_.clear();
    for (std::size_t index = 0; index < list.sales.size() && !refusal; ++index) {
      const SaleRecord* record = directory.find_by_name(list.sales[index]);
      if (const auto absence = find_absence_status(*task_, record)) {
        refusal = absence == Status::kDataLoss ? absence : std::nullopt;
      } else if (record->tour != list.tour) {
        refusal = Status::kSaleNotInTour;
      } else {
        group_ = select_key_group(*record, operation_.key);
        is_movable = is_movable && record->is_movable;
        sales_.push_back({record->id, static_cast<std::uint8_t>(index)});
      }
    }
    if (refusal || sales_.empty()) {
      runner_.finish_task(*task_, {find_tour_refusal(*task_, directory, list.tour)
                                       .value_or(refusal.value_or(Status::kUnknownSale))});
    } else if (is_movable) {
      pin_sale(runner_, task_, sales_.front().id,
               [self = shared_from_this()] { self->start_requests(); });
    } else if (operation_.is_conditional && sales_.size() > 1) {
      check_confirmations();
    } else {
      send_voids();
    }
  }

 private:
  struct Sale {
    SaleId id;
    std::uint8_t index = 0;
    OperationResult result;
  };

  // Sets each sale's result to that of create_request(sale_id), and then calls `next_step`.
  template <class Factory>
  void send_requests(const Factory& create_request, void (ListVoid::*next_step)()) {
    pending_count_ = sales_.size();
    // A refusal can finish the task inside send_request.
    for (auto sale = sales_.begin(); sale != sales_.end() && !task_->is_finished; ++sale) {
      runner_.send_request(task_, group_, create_request(sale->id),
                           [self = shared_from_this(), sale, next_step](const Answer& answer) {
                             sale->result = create_key_result(self->group_, answer);
                             if (--self->pending_count_ == 0) {
                               ((*self).*next_step)();
                             }
                           });
    }
  }

  // A void in an earlier sale would hide the confirmed seats from the retries of their claim.
  void check_confirmations() {
    send_requests(
        [this](SaleId id) {
          return LookupRequest{id, operation_.key};
        },
        &ListVoid::handle_lookups);
  }

  void handle_lookups() {
    if (std::ranges::any_of(sales_, has_confirmed_seats, &Sale::result)) {
      runner_.finish_task(*task_, {Status::kConfirmed});
    } else {
      send_voids();
    }
  }

  void send_voids() {
    send_requests(
        [this](SaleId id) {
          return create_void_request(id, operation_.key, operation_.actor,
                                     operation_.is_conditional);
        },
        &ListVoid::handle_voids);
  }

  void handle_voids() {
    OperationResult result{Status::kOk};
    for (Sale& sale : sales_) {
      const Status status = sale.result.status;
      if (status != Status::kOk && status != Status::kUnknownSale) {
        return runner_.finish_task(*task_, {status});
      }
      if (auto* claim = std::get_if<ClaimResult>(&sale.result.value)) {
        claim->sale_index = sale.index;
        result.value = *claim;
      }
    }
    runner_.finish_task(*task_, result);
  }

  TaskRunner& runner_;
  TaskPointer task_;
  VoidListedKey operation_;
  GroupIndex group_ = 0;
  std::vector<Sale> sales_;
  std::size_t pending_count_ = 0;
};

}  // namespace

void run_operation(TaskRunner& runner, const TaskPointer& task, const VoidListedKey& operation) {
  if (find_customer_tag(operation.key).empty()) {
    return runner.finish_task(*task, {Status::kUntaggedKey});
  }
  const auto request = std::make_shared<ListVoid>(runner, task, operation);
  if (std::ranges::all_of(split_sale_list(operation.sale_list).value().sales,
                          [&runner](std::string_view sale) {
                            return runner.get_directory().find_by_name(sale) != nullptr;
                          })) {
    request->start_requests();
  } else {
    runner.synchronize_directory(task, [request] { request->start_requests(); });
  }
}

}  // namespace tallytree
