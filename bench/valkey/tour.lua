-- KEYS: the hashes of the keys' holds, the sales' granted seats and the customers' seats; the list
-- of the holds' deadlines; the capacity of each sale. ARGV[1]: one digit per claim, its quantity.
-- The next arguments are the claims, and the rest are confirmations; each is a sale's 4 digits and
-- a key that starts with a customer's tag of 14 bytes. Returns each one's first seat, or 0 if it is
-- refused. Each hash takes one HMGET and one HSET for the claims of the batch.
local MAX_PER_CUSTOMER, HOLD_SECONDS = 4, 600
-- A hold: its first seat, its quantity, and its deadline or 0 once it is confirmed.
local HOLD_FORMAT = '<I4BI4'
local sub, byte, pack, unpack_hold = string.sub, string.byte, struct.pack, struct.unpack
local now = tonumber(server.call('TIME')[1])
local capacity = tonumber(server.call('GET', KEYS[5]))
local quantities = ARGV[1]
local claim_count = #quantities

local function read_counts(hash, names)
  local counts, distinct_names = {}, {}
  for _, name in ipairs(names) do
    if not counts[name] then
      counts[name] = 0
      distinct_names[#distinct_names + 1] = name
    end
  end
  if #distinct_names > 0 then
    for index, count in ipairs(server.call('HMGET', hash, unpack(distinct_names))) do
      counts[distinct_names[index]] = count and tonumber(count) or 0
    end
  end
  return counts
end

local function write_fields(hash, values)
  local fields, count = {}, 0
  for name, value in pairs(values) do
    fields[count + 1], fields[count + 2], count = name, value, count + 2
  end
  if count > 0 then
    server.call('HSET', hash, unpack(fields))
  end
end

local sales, tags = {}, {}
for index = 1, claim_count do
  sales[index], tags[index] = sub(ARGV[index + 1], 1, 4), sub(ARGV[index + 1], 5, 18)
end
local sale_counts, customer_counts = read_counts(KEYS[2], sales), read_counts(KEYS[3], tags)
local results = server.call('HMGET', KEYS[1], unpack(ARGV, 2))
local changed_holds, new_keys = {}, {}
for index = 1, #results do
  local key, seat = ARGV[index + 1], 0
  local hold = changed_holds[key] or results[index]
  if hold then
    local first_seat, quantity, deadline = unpack_hold(HOLD_FORMAT, hold)
    seat = (deadline == 0 or now < deadline) and first_seat or 0
    if index > claim_count and now < deadline then
      changed_holds[key] = pack(HOLD_FORMAT, first_seat, quantity, 0)
    end
  elseif index <= claim_count then
    local sale, tag = sales[index], tags[index]
    local quantity = math.min(byte(quantities, index) - 48, capacity - sale_counts[sale])
    if quantity > 0 and customer_counts[tag] + quantity <= MAX_PER_CUSTOMER then
      seat = sale_counts[sale] + 1
      sale_counts[sale] = sale_counts[sale] + quantity
      customer_counts[tag] = customer_counts[tag] + quantity
      changed_holds[key] = pack(HOLD_FORMAT, seat, quantity, now + HOLD_SECONDS)
      new_keys[#new_keys + 1] = key
    end
  end
  results[index] = seat
end
write_fields(KEYS[1], changed_holds)
write_fields(KEYS[2], sale_counts)
write_fields(KEYS[3], customer_counts)
if #new_keys > 0 then
  -- What a sweeper needs to return expired seats. No hold expires during a run.
  server.call('RPUSH', KEYS[4], now + HOLD_SECONDS .. ' ' .. table.concat(new_keys, ' '))
end
return results
