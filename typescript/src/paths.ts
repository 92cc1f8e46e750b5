import { text } from './checks.js';

type Value = string | number | boolean;

export function segment(what: string, name: string): string {
  return encodeURIComponent(text(what, name));
}

/** A query string, without the parameters that are undefined. An array repeats its parameter. */
export function query(parameters: Record<string, Value | readonly Value[] | undefined>): string {
  const pairs = Object.entries(parameters).flatMap(([name, value]) =>
    value === undefined ? [] : [value].flat().map((each) => `${name}=${encodeURIComponent(each)}`),
  );
  return pairs.length === 0 ? '' : `?${pairs.join('&')}`;
}

export function tenantPath(tenant: string): string {
  return `/v1/tenants/${segment("the tenant's name", tenant)}`;
}

export function streamPath(tenant: string, stream: string): string {
  return `${tenantPath(tenant)}/streams/${segment("the stream's name", stream)}`;
}
