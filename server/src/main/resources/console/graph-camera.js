// Fits a layout into an element, and lets the user drag and zoom it.

const MARGIN = { x: 84, y: 32 };
const MAX_FITTED_SCALE = 60;
const MAX_STRETCH = 1.6;
const MAX_ZOOM = 40;
const WHEEL_PIXELS_PER_DOUBLING = 200;

export class Camera {
  #element;
  #points;
  #onMove;
  #zoom = 1;
  #shift = { x: 0, y: 0 };

  /** Calls `onMove` with the points in pixels, whenever they change. */
  constructor(element, points, onMove) {
    this.#element = element;
    this.#points = points;
    this.#onMove = onMove;
    new ResizeObserver(() => this.#project()).observe(element);
    element.addEventListener('pointerdown', (event) => {
      if (event.target === element) {
        element.setPointerCapture(event.pointerId);
      }
    });
    element.addEventListener('pointermove', (event) => this.#drag(event));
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

  #drag(event) {
    if (this.#element.hasPointerCapture(event.pointerId)) {
      this.#shift.x += event.movementX;
      this.#shift.y += event.movementY;
      this.#project();
    }
  }

  /** A plain wheel scrolls the page. A pinch arrives as a wheel with the control key. */
  #wheel(event) {
    if (event.ctrlKey || event.metaKey) {
      event.preventDefault();
      const { left, top, width, height } = this.#element.getBoundingClientRect();
      const around = { x: event.clientX - left - width / 2, y: event.clientY - top - height / 2 };
      this.zoomBy(2 ** (-event.deltaY / WHEEL_PIXELS_PER_DOUBLING), around);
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
    return { middle: (low + high) / 2, scale: Math.max(1, pixels - 2 * MARGIN[axis]) / (high - low) };
  }
}
