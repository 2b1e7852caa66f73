# The libraries on newer Go and in production builds

**Found by** a model-run review.

| Symptom | Cause | Fix | Test |
|-|-|-|-|
| With Go 1.26 and no free file descriptor, a dial kept polling for 3 s after its request had ended, and a TLS handshake kept its descriptor as long | From Go 1.23 on, `net/http` gives a dial only the values of the request's context | The request's context is one of those values, and both the dial and the handshake use it | `request_dials_test.go`, which detaches the dial's context in every version of Go |
| `NODE_ENV=production npm install` failed with `tsc: not found` | That setting omits the compiler, which `prepare` needs | `include=dev` in the library's `.npmrc`, which does not affect its users | The conformance suite installs the library with that setting |
| `require("tallytree")` needed Node.js 20.19 | The package was an ES module | It is CommonJS, which `import` also loads. Two builds would give a program two copies of each error class | The conformance suite uses `require`, and the examples `import` |
