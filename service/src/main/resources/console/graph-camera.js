// Fits a layout into an element, and lets the user drag and zoom it.

const MARGIN = { x: 84, y: 32 };
const MAX_MARGIN_SHARE = 1 / 8;
const MAX_FITTED_SCALE = 60;
const MAX_STRETCH = 1.6;
const MAX_ZOOM = 40;
const WHEEL_PIXELS_PER_DOUBLING = 200;

/** A finger that moves less than this is choosing an account, not dragging. */
const TAP_PIXELS = 8;

export class Camera {
  #element;
  #points;
  #onMove;
  #zoom = 1;
  #shift = { x: 0, y: 0 };

  /** Where each finger or pressed mouse was when it last moved the picture. */
  #pointers = new Map();

  /** Calls `onMove` with the points in pixels, whenever they change. */
  constructor(element, points, onMove) {
    this.#element = element;
    this.#points = points;
    this.#onMove = onMove;
    new ResizeObserver(() => this.#project()).observe(element);
    element.addEventListener('pointerdown', (event) => this.#pointers.set(event.pointerId, this.#placeOf(event)));
    element.addEventListener('pointermove', (event) => this.#drag(event));
    for (const ending of ['pointerup', 'pointercancel', 'pointerleave']) {
      element.addEventListener(ending, (event) => this.#pointers.delete(event.pointerId));
    }
    element.addEventListener('dragstart', (event) => event.preventDefault());
    element.addEventListener('wheel', (event) => this.#wheel(event), { passive: false });
  }

  /** Zooms around a point, given in pixels from the element's centre. */
  zoomBy(factor, around = { x: 0, y: 0 }) {
    const change = Math.min(MAX_ZOOM, Math.max(1, this.#zoom * factor)) / this.#zoom;
    this.#zoom *= change;
    for (const axis of ['x', 'y']) {
      this.#shift[axis] = around[axis] + (this.#shift[axis] - around[axis]) * change;
    }
    this.#project();
  }

  fit() {
    this.#zoom = 1;
    this.#shift = { x: 0, y: 0 };
    this.#project();
  }

  /** The picture follows the middle of the pointers, and grows with the distance between them. */
  #drag(event) {
    const [from, to] = [this.#pointers.get(event.pointerId), this.#placeOf(event)];
    if (from === undefined || (!this.#element.hasPointerCapture(event.pointerId) && distance(from, to) < TAP_PIXELS)) {
      return;
    }
    this.#element.setPointerCapture(event.pointerId);
    this.#pointers.set(event.pointerId, to);
    const other = [...this.#pointers.values()].find((place) => place !== to);
    const share = other ? 1 / 2 : 1;
    this.#shift.x += share * (to.x - from.x);
    this.#shift.y += share * (to.y - from.y);
    if (other) {
      this.zoomBy(distance(to, other) / Math.max(1, distance(from, other)), { x: (to.x + other.x) / 2, y: (to.y + other.y) / 2 });
    } else {
      this.#project();
    }
  }

  /** Returns where an event happened, in pixels from the element's centre. */
  #placeOf({ clientX, clientY }) {
    const { left, top, width, height } = this.#element.getBoundingClientRect();
    return { x: clientX - left - width / 2, y: clientY - top - height / 2 };
  }

  /** A plain wheel scrolls the page. A pinch on a touchpad arrives as a wheel with the control key. */
  #wheel(event) {
    if (event.ctrlKey || event.metaKey) {
      event.preventDefault();
      this.zoomBy(2 ** (-event.deltaY / WHEEL_PIXELS_PER_DOUBLING), this.#placeOf(event));
    }
  }

  #project() {
    const { width, height } = this.#element.getBoundingClientRect();
    const [across, down] = [this.#fitAxis('x', width), this.#fitAxis('y', height)];
    const scaleX = this.#zoom * Math.min(across.scale, MAX_STRETCH * down.scale, MAX_FITTED_SCALE);
    const scaleY = this.#zoom * Math.min(down.scale, across.scale, MAX_FITTED_SCALE);
    this.#onMove(this.#points.map(({ x, y }) => ({
      x: width / 2 + this.#shift.x + (x - across.middle) * scaleX,
      y: height / 2 + this.#shift.y + (y - down.middle) * scaleY,
    })));
  }

  #fitAxis(axis, pixels) {
    const values = this.#points.map((point) => point[axis]);
    const [low, high] = [Math.min(...values), Math.max(...values)];
    const margin = Math.min(MARGIN[axis], MAX_MARGIN_SHARE * pixels);
    return { middle: (low + high) / 2, scale: Math.max(1, pixels - 2 * margin) / (high - low) };
  }
}

function distance(a, b) {
  return Math.hypot(a.x - b.x, a.y - b.y);
}
