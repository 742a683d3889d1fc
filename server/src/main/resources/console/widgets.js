// The parts that views are made of.

import { addressOf, addressWith } from './address.js';
import { html } from './dom.js';
import { unpadded } from './typed-id.js';

const TOAST_MS = 6000;
let toastTimer;

export function heading(title, ...actions) {
  return html('div', { class: 'heading' }, html('h1', {}, title), html('div', { class: 'actions' }, actions));
}

/** A titled box. `name` is its id in the page. */
export function card({ name, title, hint, actions }, ...body) {
  const top = html('div', { class: 'card-top' },
    html('h2', {}, title), html('span', { class: 'hint' }, hint), html('div', { class: 'actions' }, actions));
  return html('section', { class: 'card', id: name }, top, body);
}

export function columns(style, ...cards) {
  return html('div', { class: `columns ${style}` }, cards);
}

/** A row of figures, from pairs of a name and a value. */
export function figures(...pairs) {
  return html('dl', { class: 'figures' },
    pairs.map(([name, value]) => html('div', {}, html('dt', {}, name), html('dd', {}, value))));
}

/** A table. Each column has a `title`, a function `cell` of a row and its index, and may be `numeric`. */
export function table(layout, rows, whenEmpty) {
  if (rows.length === 0) {
    return note(whenEmpty);
  }
  const style = (column) => ({ class: column.numeric && 'numeric' });
  return html('div', { class: 'scroll' }, html('table', {},
    html('thead', {}, html('tr', {}, layout.map((column) => html('th', style(column), column.title)))),
    html('tbody', {}, rows.map((row, index) =>
      html('tr', {}, layout.map((column) => html('td', style(column), column.cell(row, index))))))));
}

/** Replaces what an element holds with a newer version of it, whose tables stay where they were scrolled to. */
export function refill(element, content) {
  const scrollers = () => [...element.querySelectorAll('.scroll')];
  const positions = scrollers().map((scroller) => scroller.scrollTop);
  element.replaceChildren(content);
  scrollers().forEach((scroller, index) => scroller.scrollTo(0, positions[index] ?? 0));
}

export function note(...text) {
  return html('p', { class: 'note' }, text);
}

/** Stands in for an element that takes a while, so that the rest of a view does not wait for it. */
export function later(text, promise) {
  const placeholder = note(text);
  promise.then((element) => placeholder.replaceWith(element), (error) => placeholder.replaceChildren(error.message));
  return placeholder;
}

/** Fills the page in place of a result. */
export function message(title, ...text) {
  return html('section', { class: 'card message' }, html('h2', {}, title), html('p', {}, text));
}

/** A coloured word. `tone` is good, warning or bad. */
export function badge(tone, text) {
  return html('span', { class: `badge ${tone}` }, text);
}

export function link(address, ...text) {
  return html('a', { href: address }, text);
}

/** Shows an id, in quotes if spaces at its ends would hide, and keeps right-to-left letters from reordering its neighbours. */
export function id(text) {
  return html('bdi', { class: unpadded(text) === text ? 'id' : 'id padded' }, text);
}

export function accountLink(account, params = {}) {
  return link(addressOf('ring', { account, ...params }), id(account));
}

export function idInput(name, placeholder, value) {
  const exact = { required: true, autocomplete: 'off', spellcheck: 'false' };
  return html('input', { name, placeholder, value, 'aria-label': placeholder, class: 'id', ...exact });
}

/** Links that set one parameter of the address, from pairs of a value and its name. */
export function choice(parameter, chosen, options) {
  return html('div', { class: 'joined' }, options.map(([value, name]) =>
    html('a', { href: addressWith({ [parameter]: value }), 'aria-current': value === (chosen ?? null) && 'true' }, name)));
}

/** A button that is disabled while its action runs, and reports a failure. */
export function button(text, action) {
  const element = html('button', { type: 'button', click: () => whileDisabled(element, action) }, text);
  return element;
}

/** A form of one line, whose action gets the values by name. */
export function form(submitText, action, ...inputs) {
  const submitButton = html('button', { class: 'primary' }, submitText);
  const submit = (event) => {
    event.preventDefault();
    whileDisabled(submitButton, () => action(Object.fromEntries(new FormData(event.target))));
  };
  return html('form', { class: 'inline', submit }, inputs, submitButton);
}

export function toast(text) {
  const element = document.querySelector('#toast');
  element.textContent = text;
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => element.replaceChildren(), TOAST_MS);
}

async function whileDisabled(element, action) {
  element.disabled = true;
  try {
    await action();
  } catch (error) {
    toast(error.name === 'AbortError' ? 'Cancelled, because the view has changed.' : error.message);
  } finally {
    element.disabled = false;
  }
}
