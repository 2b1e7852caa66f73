// DOM and formatting helpers. All text becomes text nodes, so no name is parsed as markup.

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Sets the part of a bar or cell that is filled.
 * @param {HTMLElement} element
 * @param {number} fraction
 */
export function setFraction(element, fraction) {
  element.style.setProperty("--fraction", `${100 * fraction}%`);
  return element;
}

/**
 * @param {string} tag
 * @param {string} label
 * @param {string} value
 */
export function createBar(tag, label, value) {
  return createElement(tag, "bar", ...[label, value].map((text) => createElement("span", "", text)));
}

/**
 * Returns one entry of a description list.
 * @param {string} name
 * @param {string} value
 */
export function createField(name, value) {
  return createElement("div", "", createElement("dt", "", name), createElement("dd", "", value));
}

/** @param {Node} node */
function getKey(node) {
  return `${node.nodeName} ${node instanceof HTMLElement ? (node.dataset.id ?? "") : ""}`;
}

/**
 * @param {Node} current
 * @param {Node} expected
 */
function updateNode(current, expected) {
  if (current instanceof HTMLElement && expected instanceof HTMLElement) {
    for (const name of new Set([...current.getAttributeNames(), ...expected.getAttributeNames()])) {
      const value = expected.getAttribute(name);
      if (value === null) {
        current.removeAttribute(name);
      } else if (name === "style") {
        // The content security policy forbids setting this attribute.
        current.style.cssText = value;
      } else if (current.getAttribute(name) !== value) {
        current.setAttribute(name, value);
      }
    }
    updateChildren(current, [...expected.childNodes]);
  } else if (current.nodeValue !== expected.nodeValue) {
    current.nodeValue = expected.nodeValue;
  }
}

/**
 * Like replaceChildren, but keeps the nodes with the same tag and `data-id`, so that the focus, a
 * text selection and a touch in progress survive.
 * @param {Node} parent
 * @param {(Node | string)[]} children
 */
export function updateChildren(parent, children) {
  const expectedNodes = children.map((child) =>
    typeof child === "string" ? document.createTextNode(child) : child,
  );
  const reusableNodes = groupBy([...parent.childNodes], getKey);
  const nodes = expectedNodes.map((expected) => {
    const current = reusableNodes.get(getKey(expected))?.shift();
    if (current) {
      updateNode(current, expected);
    }
    return current ?? expected;
  });
  [...reusableNodes.values()].flat().forEach((node) => node.remove());
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) {
      parent.insertBefore(node, parent.childNodes[index] ?? null);
    }
  });
}

/**
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  updateChildren(getElement(id), [text]);
}

/**
 * Renders the first `limit` items, and a button that shows or hides the others. The button is the
 * element `${id}-toggle`.
 * @template Item
 * @param {string} id
 * @param {Item[]} items
 * @param {number} limit
 * @param {(item: Item) => HTMLElement} createItem
 */
export function renderExpandableList(id, items, limit, createItem) {
  const toggle = getElement(`${id}-toggle`);
  const isExpanded = toggle.ariaExpanded === "true";
  updateChildren(getElement(id), (isExpanded ? items : items.slice(0, limit)).map(createItem));
  setText(toggle.id, isExpanded ? "Show fewer" : `and ${formatCount(items.length - limit)} more`);
  toggle.hidden = items.length <= limit;
  toggle.onclick = () => {
    toggle.ariaExpanded = String(!isExpanded);
    renderExpandableList(id, items, limit, createItem);
  };
}

/**
 * @template Item, Key
 * @param {Item[]} items
 * @param {(item: Item) => Key} getGroupKey
 */
export function groupBy(items, getGroupKey) {
  /** @type {Map<Key, Item[]>} */
  const groups = new Map();
  for (const item of items) {
    const key = getGroupKey(item);
    const group = groups.get(key) ?? [];
    group.push(item);
    groups.set(key, group);
  }
  return groups;
}

/** @param {number | undefined} count */
export function formatCount(count) {
  return count === undefined ? "–" : count.toLocaleString("en-US");
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const seconds = Math.max(0, Math.round(milliseconds / 1000));
  /** @type {[number, string][]} */
  const units = [[86400, "days"], [3600, "h"], [60, "min"]];
  const [size, name] = units.find(([unitSize]) => seconds >= 2 * unitSize) ?? [1, "s"];
  return `${Math.floor(seconds / size)} ${name}`;
}

/**
 * The URL's fragment holds the filter and the selected node, so that a reload keeps them.
 * @param {string} name
 */
export function getViewSetting(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name) ?? "";
}

/**
 * @param {string} name
 * @param {string} value An empty value removes the setting.
 */
export function setViewSetting(name, value) {
  const settings = new URLSearchParams(location.hash.slice(1));
  if (value === "") {
    settings.delete(name);
  } else {
    settings.set(name, value);
  }
  history.replaceState(null, "", `#${settings}`);
}
