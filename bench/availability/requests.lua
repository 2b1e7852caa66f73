-- Arguments: the delay between a reply and the connection's next request, in milliseconds.
function init(arguments)
  delay_ms = tonumber(arguments[1])
end

function delay()
  return delay_ms
end

function done(summary, latency)
  local errors = summary.errors
  print(summary.requests, summary.duration, summary.bytes, latency:percentile(99),
        errors.connect + errors.read + errors.write + errors.status + errors.timeout)
end
