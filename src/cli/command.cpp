#include "cli/command.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <system_error>
#include <type_traits>
#include <vector>

#include "admin/supervisor/init_process.h"
#include "base/version.h"

namespace tallytree {
namespace {

constexpr int kUsageExitCode = 2;

// CLI11 would read "010" as octal and "-1" as the largest unsigned value.
std::string normalize_decimal(std::string text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) {
    throw CLI::ValidationError(fmt::format("expected a decimal integer, got '{}'", text));
  }
  text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
  return text;
}

// An empty value is usually an unset shell variable. It would select the option's default, so that
// `--opens-at "$TIME"` would open a sale at once.
std::string check_not_empty(const std::string& text) {
  return text.empty() ? "the value must not be empty" : "";
}

// CLI11 reports a misspelled subcommand as a missing one.
std::string describe_usage_error(const CLI::App* program, const CLI::Error& error) {
  const CLI::App* command = program;
  std::string path = command->get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += " " + command->get_name();
  }
  if (command->get_require_subcommand_min() == 0) {
    return CLI::FailureMessage::simple(program, error);
  }
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command->get_subcommands({})) {
    names.push_back(subcommand->get_name());
  }
  const std::vector<std::string> arguments = command->remaining();
  return fmt::format("{}: {}; expected one of {}\n", path,
                     arguments.empty() ? "missing subcommand"
                                       : fmt::format("unknown subcommand '{}'", arguments.front()),
                     fmt::join(names, ", "));
}

}  // namespace

CommandOption& CommandOption::set_required() {
  option_->required();
  return *this;
}

CommandOption& CommandOption::set_range(double min_value, double max_value) {
  option_->check([min_value, max_value](const std::string& text) {
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= min_value && value <= max_value
               ? std::string()
               : fmt::format("expected a value from {} to {}, got {}", min_value, max_value, text);
  });
  return *this;
}

CommandOption& CommandOption::exclude_option(const CommandOption& other) {
  option_->excludes(other.option_);
  return *this;
}

CommandOption& CommandOption::require_option(const CommandOption& other) {
  option_->needs(other.option_);
  return *this;
}

Command Command::add_subcommand(const std::string& name, const std::string& description) {
  app_->require_subcommand(1);
  return Command(*app_->add_subcommand(name, description));
}

template <typename T>
CommandOption Command::add_option(const std::string& name, T& value,
                                  const std::string& description) {
  CLI::Option* option = nullptr;
  if constexpr (std::is_same_v<T, std::filesystem::path>) {
    // CLI11 would read a path with operator>>, which stops at a space.
    option = app_->add_option_function<std::string>(
        name, [&value](const std::string& text) { value = text; }, description);
    option->type_name("PATH")->default_str(value.string());
  } else {
    option = app_->add_option(name, value, description);
    if (value != T{}) {
      option->capture_default_str();
    }
  }
  constexpr bool kIsIntegerList = std::is_same_v<T, std::vector<std::uint32_t>>;
  if constexpr (kIsIntegerList || std::is_same_v<T, std::vector<std::string>>) {
    option->delimiter(',');
  }
  if constexpr (kIsIntegerList || std::is_integral_v<T> ||
                std::is_same_v<T, std::optional<std::uint32_t>>) {
    option->transform(normalize_decimal);
  }
  option->check(check_not_empty);
  return CommandOption(*option);
}

using Text = const std::string&;
template CommandOption Command::add_option(Text, std::string&, Text);
template CommandOption Command::add_option(Text, std::filesystem::path&, Text);
template CommandOption Command::add_option(Text, double&, Text);
template CommandOption Command::add_option(Text, std::uint16_t&, Text);
template CommandOption Command::add_option(Text, std::uint32_t&, Text);
template CommandOption Command::add_option(Text, std::uint64_t&, Text);
template CommandOption Command::add_option(Text, std::optional<std::uint32_t>&, Text);
template CommandOption Command::add_option(Text, std::vector<std::string>&, Text);
template CommandOption Command::add_option(Text, std::vector<std::uint32_t>&, Text);

CommandOption Command::add_flag(const std::string& name, bool& value,
                                const std::string& description) {
  return CommandOption(*app_->add_flag(name, value, description));
}

void Command::set_action(Action action) {
  app_->callback([action = std::move(action)] {
    if (const int exit_code = action(); exit_code != 0) {
      throw CLI::RuntimeError(exit_code);
    }
  });
}

namespace {

// Otherwise the next opened file or socket would become a closed standard stream, and receive its
// output. A write to a closed standard output still fails.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0 &&
        open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY) != descriptor) {
      throw std::system_error(errno, std::generic_category(), "cannot open /dev/null");
    }
  }
}

int parse_and_run(CLI::App& app, int argc, const char* const* argv) {
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  }
}

}  // namespace

int run_command_line(int argc, const char* const* argv,
                     const std::function<void(Command&)>& add_commands) {
  CLI::App app("A distributed exact ticket counter", "tallytree");
  try {
    reserve_standard_descriptors();
    fork_if_init_process();
    app.set_version_flag("--version", fmt::format("tallytree {}", get_version()));
    app.failure_message(describe_usage_error);
    Command program(app);
    add_commands(program);
    const int exit_code = parse_and_run(app, argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      throw std::runtime_error("cannot write to standard output");
    }
    return exit_code;
  } catch (const std::exception& error) {
    // fmt::print would throw if the stream has closed.
    static_cast<void>(std::fputs(fmt::format("tallytree: {}\n", error.what()).c_str(), stderr));
    return 1;
  }
}

}  // namespace tallytree
