// The parts that views are made of.

import { addressOf, addressWith, go } from './address.js';
import { html } from './dom.js';
import { oneTabStop } from './tab-stop.js';
import { ID_RULE, isAmbiguous, needsQuotes, visible } from './typed-id.js';

const TOAST_MS = 6000;

/** A longer id is broken into lines, since one that is cut would read as another. */
const MAX_UNBROKEN_LETTERS = 24;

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

/** A row of figures, from pairs of a name and a value. A missing pair is left out. */
export function figures(...pairs) {
  return html('dl', { class: 'figures' },
    pairs.filter(Boolean).map(([name, value]) => html('div', {}, html('dt', {}, name), html('dd', {}, value))));
}

/** A table. Each column has a `title`, a function `cell` of a row and its index, and may be `numeric`. A phone omits a `minor` one. */
export function table(layout, rows, whenEmpty) {
  if (rows.length === 0) {
    return note(whenEmpty);
  }
  const style = (column) => ({ class: [column.numeric && 'numeric', column.minor && 'minor'].filter(Boolean).join(' ') || null });
  return html('div', { class: 'scroll' }, oneTabStop(html('table', {},
    html('thead', {}, html('tr', {}, layout.map((column) => html('th', style(column), column.title)))),
    html('tbody', {}, rows.map((row, index) =>
      html('tr', {}, layout.map((column) => html('td', style(column), column.cell(row, index)))))))));
}

/**
 * Replaces what an element holds. A field with the same name in the same card keeps the keyboard's focus. If the content
 * `isSameData`, only newer, then what was being typed or selected in it stays too, and tables stay where they were scrolled to.
 */
export function refill(element, content, { isSameData = true } = {}) {
  const scrollers = () => [...element.querySelectorAll('.scroll')];
  const positions = isSameData ? scrollers().map(({ scrollLeft, scrollTop }) => [scrollLeft, scrollTop]) : [];
  const placeOf = (control) => `${control.closest('.card')?.id} ${control.name}`;
  const controls = () => [...element.querySelectorAll('form :is(input, button)')];
  const focused = controls().find((control) => control === document.activeElement);
  const typedIn = controls().filter((control) => isSameData && control.matches('input') && control.value !== control.defaultValue);
  const typed = new Map(typedIn.map((input) => [placeOf(input), input.value]));
  const focusedPlace = focused && placeOf(focused);
  element.replaceChildren(content);
  scrollers().forEach((scroller, index) => scroller.scrollTo(...positions[index] ?? [0, 0]));
  for (const control of controls().filter((each) => typed.has(placeOf(each)))) {
    control.value = typed.get(placeOf(control));
  }
  const successor = controls().find((control) => placeOf(control) === focusedPlace);
  successor?.focus({ preventScroll: true });
  if (successor?.matches('input')) {
    const { length } = successor.value;
    const isSameText = successor.value === focused.value;
    successor.setSelectionRange(...isSameText ? [focused.selectionStart, focused.selectionEnd] : [length, length]);
  }
}

export function note(...text) {
  return html('p', { class: 'note' }, text);
}

/** A remark that a whole view must be read with. */
export function notice(...text) {
  return html('p', { class: 'notice' }, text);
}

/** Tells whether a call that has failed may succeed if it is made again. */
export function mayPass({ status }) {
  return [0, 429, 503].includes(status);
}

/** Stands in for an element that takes a while, so that the rest of a view does not wait for it. */
export function later(text, promise) {
  const placeholder = html('p', { class: 'note', 'aria-busy': 'true' }, text);
  const explain = (error) => note(error.message, mayPass(error) && [' ', button('Try again', () => go(location.hash))]);
  promise.catch(explain).then((element) => placeholder.replaceWith(element));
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
  const styles = ['id', needsQuotes(text) && 'padded', text.length > MAX_UNBROKEN_LETTERS && 'long'];
  return html('bdi', { class: styles.filter(Boolean).join(' ') }, visible(text));
}

/** A list may hold an id that no link has named, which only `exact` keeps from being read as its twin. */
export function accountLink(account, params = {}) {
  return link(addressOf('ring', { account, exact: isAmbiguous(account) ? 1 : null, ...params }), id(account));
}

/** Says in a list why a window lacks an account. Telling the two causes apart would take a call for each row. */
export function whyAbsent(summary) {
  return summary?.total_retractions > 0 ? 'retracted or never linked' : 'not seen yet';
}

export function idInput(name, placeholder, value) {
  const exact = { required: true, autocomplete: 'off', spellcheck: 'false', autocapitalize: 'off', title: ID_RULE };
  return html('input', { name, placeholder, value: value && visible(value), 'aria-label': placeholder, class: 'id', ...exact });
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

/** A form of one line, whose action gets the values by name. It may end in a `rule`. */
export function form(submitText, action, ...inputs) {
  const submitButton = html('button', { class: 'primary' }, submitText);
  async function submit(element) {
    const values = Object.fromEntries(new FormData(element));
    await action(values);
    // What has been sent is no longer unfinished typing, which the page would wait for and keep.
    Object.entries(values).forEach(([name, value]) => element.elements[name].setAttribute('value', value));
  }
  const onSubmit = (event) => {
    event.preventDefault();
    whileDisabled(submitButton, () => submit(event.target));
  };
  return html('form', { class: 'inline', submit: onSubmit }, inputs, submitButton);
}

/** Says what a form takes, on a line below it. */
export function rule(...text) {
  return html('span', { class: 'hint rule' }, text);
}

export function toast(text) {
  const element = document.querySelector('#toast');
  element.textContent = text;
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => element.replaceChildren(), TOAST_MS);
}

/** The attribute `disabled` would take the keyboard's focus away. */
async function whileDisabled(element, action) {
  if (element.hasAttribute('aria-disabled')) {
    return;
  }
  element.setAttribute('aria-disabled', 'true');
  try {
    await action();
  } catch (error) {
    toast(error.name === 'AbortError' ? 'Cancelled, because the view has changed.' : error.message);
  } finally {
    element.removeAttribute('aria-disabled');
  }
}
