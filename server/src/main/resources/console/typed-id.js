// Finds the account that a user means to put on a list.

const PADDING = /^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu;

/** Returns an id without the spaces and invisible characters at its ends, which pasting often adds. */
export function unpadded(id) {
  return id.replace(PADDING, '');
}

/** Resolves to an `account` and whether it `isSeen`. Padding belongs to the id only if some link has named it so. */
export async function accountMeantBy(api, text) {
  const [asTyped, plain] = await api.lookUp([text, unpadded(text) || text]);
  const { account, label } = asTyped.label === null ? plain : asTyped;
  return { account, isSeen: label !== null };
}
