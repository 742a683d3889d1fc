// Asks for a bearer token when the cluster wants one, and keeps it until the tab is closed.

const KEY = 'windlass-token';
const dialog = document.querySelector('#sign-in');
const form = dialog.querySelector('form');
const signOut = document.querySelector('#forget-token');

export function authorization() {
  const token = sessionStorage.getItem(KEY);
  return token === null ? {} : { Authorization: `Bearer ${token}` };
}

export function askForToken() {
  const hasTried = sessionStorage.getItem(KEY) !== null;
  dialog.querySelector('p').textContent = hasTried
    ? 'That token is not known, has expired or has been revoked.'
    : 'This cluster needs a token. It is kept until you close this tab.';
  dialog.showModal();
}

/** Takes the `user` of a status, which has no name on a cluster without tokens. */
export function showUser({ name, is_admin: isAdmin }) {
  const element = document.querySelector('#user');
  element.hidden = name === null;
  const text = `${name} · ${isAdmin ? 'admin' : 'reader'}`;
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

export function isAskingForToken() {
  return dialog.open;
}

signOut.hidden = sessionStorage.getItem(KEY) === null;

form.addEventListener('submit', () => {
  sessionStorage.setItem(KEY, form.elements.token.value.trim());
  location.reload();
});

signOut.addEventListener('click', () => {
  sessionStorage.removeItem(KEY);
  location.reload();
});
