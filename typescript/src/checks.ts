/** Checks of what callers pass. Types do not stop NaN, nor anything that comes from plain JavaScript. */
import { inspect } from 'node:util';
import { badRequest } from './errors.js';

export function text(what: string, value: unknown): string {
  if (typeof value !== 'string' || value === '' || !value.isWellFormed()) {
    throw badRequest(`${what} must be a well-formed string that is not empty, not ${inspect(value)}`);
  }
  return value;
}

export function count(what: string, value: unknown): number {
  if (typeof value !== 'number' || !Number.isSafeInteger(value) || value < 0) {
    throw badRequest(`${what} must be a whole number, 0 or more, not ${inspect(value)}`);
  }
  return value;
}

export function time(what: string, value: unknown): string {
  if (!(value instanceof Date)) return text(what, value);
  if (Number.isNaN(value.getTime())) throw badRequest(`${what} is an invalid Date`);
  return value.toISOString();
}

/** An option that guards a call may be left out. It may not be undefined, which is what a lost value looks like. */
export function guard<O extends object, T>(
  options: O,
  name: keyof O & string,
  check: (what: string, value: unknown) => T,
): T | undefined {
  return name in options ? check(name, options[name]) : undefined;
}

/** Refuses other options, so that a misspelt one cannot be ignored. */
export function only<O extends object>(options: O, ...names: (keyof O & string)[]): void {
  if (Object(options) !== options) throw badRequest(`the options must be an object, not ${inspect(options)}`);
  for (const name in options) {
    if (!names.includes(name)) throw badRequest(`unknown option ${name}; this call takes ${names.join(', ')}`);
  }
}
