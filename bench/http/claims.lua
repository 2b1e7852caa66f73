-- A wrk script that pipelines claims with unique 36-byte keys. Arguments: the token and the depth.
local thread_count = 0

function setup(thread)
  thread_count = thread_count + 1
  thread:set("thread_index", thread_count)
end

local template, depth
local key_index = 0

function init(arguments)
  depth = tonumber(arguments[2])
  template = wrk.format("POST", nil, {
    ["Host"] = wrk.host,
    ["Authorization"] = "Bearer " .. arguments[1]:gsub("%%", "%%%%"),
    ["Idempotency-Key"] = string.format("%08x", thread_index) .. "-0000-4000-8000-%012d",
  })
end

function request()
  local requests = {}
  for index = 1, depth do
    key_index = key_index + 1
    requests[index] = string.format(template, key_index)
  end
  return table.concat(requests)
end

function done(summary)
  local errors = summary.errors
  print(string.format("%d %d", summary.requests,
    errors.connect + errors.read + errors.write + errors.status + errors.timeout))
end
