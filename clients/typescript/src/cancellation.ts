// An AbortSignal keeps its listeners in a list and warns above ten, while thousands of calls may
// share one signal.
const listenerSets = new WeakMap<AbortSignal, Set<() => void>>();

function notifyListeners(this: AbortSignal): void {
  for (const notify of listenerSets.get(this) ?? []) {
    notify();
  }
}

/** Calls `listener` when `signal` is aborted later. Returns a function that removes it. */
export function addAbortListener(signal: AbortSignal, listener: () => void): () => void {
  const listeners = listenerSets.get(signal) ?? new Set();
  if (listeners.size === 0) {
    listenerSets.set(signal, listeners);
    signal.addEventListener("abort", notifyListeners);
  }
  listeners.add(listener);
  return () => {
    // Node.js never collects a signal of AbortSignal.any while it has a listener.
    if (listeners.delete(listener) && listeners.size === 0) {
      signal.removeEventListener("abort", notifyListeners);
    }
  };
}

/** Is aborted with any of its parents. Its owner must abort it at the end, to detach it. */
export class AbortScope extends AbortController {
  readonly #removers: (() => void)[] = [];

  constructor(...parents: (AbortSignal | undefined)[]) {
    super();
    for (const parent of parents) {
      if (parent?.aborted) {
        this.abort(parent.reason);
      } else if (parent) {
        this.#removers.push(addAbortListener(parent, () => this.abort(parent.reason)));
      }
    }
  }

  // Without a reason, AbortController would construct an exception with a stack trace.
  override abort(reason: unknown = "the scope has ended"): void {
    for (const remove of this.#removers) {
      remove();
    }
    super.abort(reason);
  }
}
