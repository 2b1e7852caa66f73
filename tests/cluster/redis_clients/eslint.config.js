const js = require("@eslint/js");

// The type checker reports undefined names.
module.exports = [js.configs.recommended, { rules: { "no-undef": "off" } }];
