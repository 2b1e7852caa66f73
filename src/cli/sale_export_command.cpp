#include <fmt/format.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdio>
#include <memory>
#include <optional>

#include "admin/client/ledger_export.h"
#include "admin/client/tour_client.h"
#include "admin/offline/stored_api.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/signal_cleanup.h"
#include "cli/standard_output.h"
#include "protocol/wire/sale.h"
#include "server/config/text_file.h"

namespace tallytree {
namespace {

constexpr int kDataLossExitCode = 3;
constexpr const char* kDataLossNote = "the output has only the seats that survived";

enum class ExportKind : std::uint8_t { kSeats, kGaps, kWaitlist, kTour };

struct ExportCommandOptions {
  ExportKind kind = ExportKind::kSeats;
  ConnectionOptions connection;
  ExportOptions selection;
  std::string format = "csv";
  bool is_json = false;
  std::filesystem::path output_path;
  std::vector<std::string> data_directories;
};

// Reports progress on stderr: in place on a terminal, and otherwise as occasional lines.
class ExportProgress {
 public:
  // `unit` is "seats", "positions" or "sales".
  explicit ExportProgress(std::string_view unit) : unit_(unit) {}

  void update_progress(std::uint64_t last_seat, std::uint64_t granted) {
    const TimePoint now = std::chrono::steady_clock::now();
    if (now - last_update_ >= (is_terminal_ ? 200ms : 5s)) {
      last_update_ = now;
      fmt::print(stderr, "{} of {} {}{}", last_seat, granted > 0 ? std::to_string(granted) : "?",
                 unit_, is_terminal_ ? "\r" : "\n");
    }
  }

  void print_summary(std::uint64_t row_count) const {
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_;
    fmt::print(stderr, "{}Exported {} rows in {:.2f} s\n", is_terminal_ ? "\x1b[K" : "", row_count,
               elapsed.count());
  }

 private:
  std::string_view unit_;
  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  TimePoint start_ = std::chrono::steady_clock::now();
  TimePoint last_update_ = start_;
};

ExportResult write_export(const ExportCommandOptions& options, const ExportSource& source) {
  ExportOptions selection = options.selection;
  selection.accepts_data_loss = true;
  selection.format =
      options.is_json || options.format == "jsonl" ? SeatFormat::kJsonLines : SeatFormat::kCsv;
  std::optional<AtomicFile> file;
  if (!options.output_path.empty()) {
    // Keys can be used to look up seats, so other users must not read them.
    file.emplace(options.output_path, FileAccess::kOwnerOnly);
    remove_file_on_signal(file->get_temporary_path());
  }
  const bool is_waitlist = options.kind == ExportKind::kWaitlist;
  const bool is_tour = options.kind == ExportKind::kTour;
  ExportProgress progress(is_tour ? "sales" : is_waitlist ? "positions" : "seats");
  const auto write_output = [&](std::string_view text, std::uint64_t last_seat,
                                std::uint64_t granted) {
    file ? file->append_text(text) : write_standard_output(text);
    progress.update_progress(last_seat, granted);
  };
  const ExportResult result =
      is_tour ? export_tour(source, selection.sale, selection, write_output)
              : (is_waitlist ? export_waitlist : export_ledger)(source, selection, write_output);
  if (file) {
    file->commit_file(FileSync::kDurable);
  }
  progress.print_summary(result.row_count);
  return result;
}

int export_from_gateways(const ExportCommandOptions& options) {
  const ClusterClient client = create_client(options.connection, "auditor");
  if (write_export(options, std::bind_front(&ClusterClient::send_to_gateway, &client))
          .has_data_loss) {
    fmt::print(stderr, "tallytree: {} stopped with data_loss; {}\n", options.selection.sale,
               kDataLossNote);
    return kDataLossExitCode;
  }
  return 0;
}

int export_from_directories(const ExportCommandOptions& options) {
  // The storage reports damage through the log, and standard output may hold the rows.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("export"));
  spdlog::set_pattern("tallytree: warning: %v");
  const ClusterConfig cluster = load_cluster_config(options.connection.config_path);
  const StoredSales sales(
      cluster, open_replica_directories(cluster, options.data_directories),
      [&options](const SaleRecord& record) {
        return (options.kind == ExportKind::kTour ? record.tour : record.name) ==
               options.selection.sale;
      });
  for (const std::string& warning : sales.get_warnings()) {
    spdlog::warn("{}", warning);
  }
  const ExportResult result =
      write_export(options, [&sales](const HttpRequest& request, Duration /*timeout*/) {
        return answer_export_request(sales, request.target);
      });
  if (result.has_data_loss) {
    fmt::print(stderr, "tallytree: {} has lost data; {}\n", options.selection.sale, kDataLossNote);
  }
  return result.has_data_loss || !sales.get_warnings().empty() ? kDataLossExitCode : 0;
}

int run_export(const ExportCommandOptions& options) {
  if (options.format != "csv" && options.format != "jsonl") {
    throw ConfigError(fmt::format("--format must be csv or jsonl, got '{}'", options.format));
  }
  return options.data_directories.empty() ? export_from_gateways(options)
                                          : export_from_directories(options);
}

void add_export_command(Command command, ExportKind kind) {
  const auto options = std::make_shared<ExportCommandOptions>();
  options->kind = kind;
  options->selection.is_gap_report = kind == ExportKind::kGaps;
  const std::string noun = kind == ExportKind::kTour ? "tour" : "sale";
  command.add_option(noun, options->selection.sale, "The " + noun + "'s name").set_required();
  command.add_option("--status", options->selection.statuses,
                     fmt::format("Only rows with one of these comma-separated statuses, of which a "
                                 "sale without holds has only the last: {}. With unsold, `export` "
                                 "lists the seats that have no holder",
                                 fmt::join(kHoldStatusNames, ", ")));
  const CommandOption format = command.add_option("--format", options->format, "csv or jsonl");
  command.add_flag("--json", options->is_json, "The same as --format jsonl").exclude_option(format);
  command.add_option("-o,--output", options->output_path,
                     "A file that appears once the export is complete; standard output by default");
  command.add_option("--data-dir", options->data_directories,
                     "Read these data directories of stopped replicas, or those inside them, "
                     "instead of asking a gateway");
  add_connection_options(command, options->connection);
  command.set_action([options] { return run_export(*options); });
}

}  // namespace

void add_sale_export_commands(Command& sale) {
  add_export_command(sale.add_subcommand("export", "Write every granted seat with its key"),
                     ExportKind::kSeats);
  add_export_command(
      sale.add_subcommand("gaps", "Write the granted seats whose delivery is not acknowledged"),
      ExportKind::kGaps);
  add_export_command(sale.add_subcommand("waitlist", "Write every waitlist position with its key"),
                     ExportKind::kWaitlist);
}

void add_tour_export_command(Command& tour) {
  add_export_command(
      tour.add_subcommand("export", "Write every granted seat with its sale and key"),
      ExportKind::kTour);
}

}  // namespace tallytree
