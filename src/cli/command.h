// A facade over CLI11, whose header takes about 10 s to compile and so is included only once.
#pragma once

#include <functional>
#include <string>

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
class Option;
}  // namespace CLI

namespace tallytree {

// A non-owning handle to one option of a Command.
class CommandOption {
 public:
  explicit CommandOption(CLI::Option& option) : option_(&option) {}

  CommandOption& set_required();
  // Both bounds are inclusive.
  CommandOption& set_range(double min_value, double max_value);
  CommandOption& exclude_option(const CommandOption& other);
  CommandOption& require_option(const CommandOption& other);

 private:
  CLI::Option* option_;
};

// A non-owning handle to a command or subcommand. Bound variables must outlive parsing: keep them
// in a std::shared_ptr that the action captures.
class Command {
 public:
  // Returns the process's exit code. An exception is printed and gives exit code 1.
  using Action = std::function<int()>;

  explicit Command(CLI::App& app) : app_(&app) {}

  [[nodiscard]] Command add_subcommand(const std::string& name, const std::string& description);
  // `name` is "--name", or "name" for a positional argument. The help shows the initial `value`,
  // unless it is zero or empty, as the default. T is std::string, std::filesystem::path, double,
  // std::uint16_t, std::uint32_t, std::uint64_t, std::optional<std::uint32_t>, or a std::vector of
  // std::string or std::uint32_t, which is comma-separated or repeated.
  template <typename T>
  CommandOption add_option(const std::string& name, T& value, const std::string& description);
  CommandOption add_flag(const std::string& name, bool& value, const std::string& description);
  void set_action(Action action);

 private:
  CLI::App* app_;
};

// Calls `add_commands` on the top-level command, parses `argv` and runs the selected action.
// Returns the exit code, which is 2 for a usage error.
[[nodiscard]] int run_command_line(int argc, const char* const* argv,
                                   const std::function<void(Command&)>& add_commands);

}  // namespace tallytree
