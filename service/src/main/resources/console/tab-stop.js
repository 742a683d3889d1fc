// Makes a table, a chart or a picture one stop for the Tab key. The arrow keys, Home and End move within it.

const STEPS = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1, Home: -Infinity, End: Infinity };

/** Returns the element, of whose links and buttons only the one that was used last can be reached by Tab. */
export function oneTabStop(element) {
  const controls = [...element.querySelectorAll('a, button')];
  const offer = (chosen) => controls.forEach((control) => control.setAttribute('tabindex', control === chosen ? 0 : -1));
  offer(controls[0]);
  element.addEventListener('keydown', (event) => {
    const step = STEPS[event.key];
    if (step === undefined || event.altKey || event.ctrlKey || event.metaKey || !controls.includes(event.target)) {
      return;
    }
    const isVertical = event.key === 'ArrowUp' || event.key === 'ArrowDown';
    const line = isVertical ? controls.filter((control) => columnOf(control) === columnOf(event.target)) : controls;
    const next = line[Math.min(Math.max(line.indexOf(event.target) + step, 0), line.length - 1)];
    event.preventDefault();
    offer(next);
    next.focus();
  });
  return element;
}

function columnOf(control) {
  return control.closest('td')?.cellIndex;
}
