import assert from "node:assert/strict";
import { test } from "node:test";

import { ApiError, signCustomerToken } from "../src/index.js";

const KEY = { name: "shop", text: "0123456789abcdef0123456789abcdef\r\n" };
const TOKEN = {
  customer: "ann",
  tour: "world",
  expiresAt: new Date(2_000_900),
  notBefore: new Date(1_000_000),
};

test("signs the token that the gateway's unit test accepts", () => {
  assert.equal(
    signCustomerToken(KEY, TOKEN),
    "eyJhbGciOiJIUzI1NiIsImtpZCI6InNob3AiLCJ0eXAiOiJKV1QifQ." +
      "eyJhdWQiOiJ3b3JsZCIsImV4cCI6MjAwMCwibmJmIjoxMDAwLCJzdWIiOiJhbm4ifQ." +
      "jv4SeysOciztdD4xK8rBUX2XHD1OgiVcX56iY6HhxSk",
  );
});

test("signs no token that a gateway would always refuse", () => {
  assert.throws(() => signCustomerToken({ ...KEY, text: "short" }, TOKEN), ApiError);
  for (const change of [
    { customer: "a}b" },
    { tour: "" },
    { expiresAt: new Date(NaN) },
    { notBefore: TOKEN.expiresAt },
  ]) {
    assert.throws(() => signCustomerToken(KEY, { ...TOKEN, ...change }), ApiError);
  }
});
