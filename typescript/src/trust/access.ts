import { X509Certificate } from 'node:crypto';
import { readFile } from 'node:fs/promises';
import { createSecureContext, type PeerCertificate, type SecureContext } from 'node:tls';
import { HawserError, messageOf } from '../errors.js';
import type { ConnectOptions, Source } from '../options.js';
import { parseProfile, type Profile } from './profile.js';

const RANKS_PER_AUTHORITY = 2 ** 24;

const refuse = (cause: string) => new HawserError('bad_settings', cause);

/** Where the cluster is, which certificates are its own, and the key to show it: one reading of the caller's files. */
export class Access {
  readonly key: string;
  readonly seeds: string[];
  readonly tls: SecureContext;
  readonly #contents: string;
  readonly #profile: Profile | undefined;
  readonly #hasOwnRoots: boolean;

  /** Returns `last` if the files are as they were. */
  static async load(options: ConnectOptions, last?: Access): Promise<Access> {
    const files = [await read('profile', options.profile), await read('ca', options.ca)] as const;
    return last && last.#contents === files.join() ? last : new Access(options, ...files);
  }

  private constructor(options: ConnectOptions, profileText: string | undefined, ca: string | undefined) {
    const source = typeof options.profile === 'string' ? options.profile : 'the profile';
    const profile = profileText === undefined ? undefined : parseProfile(source, profileText);
    this.#profile = profile;
    this.#hasOwnRoots = ca !== undefined;
    this.#contents = [profileText, ca].join();
    this.key = (options.key ?? profile?.key ?? '').trim();
    this.seeds = (options.nodes ?? profile?.nodes ?? []).map(origin);
    if (this.seeds.length === 0) throw refuse('give a profile, or set HAWSER_PROFILE, or give nodes and a key');
    if (!/^[!-~]+$/.test(this.key)) throw refuse('the key is missing, or has characters that no key has');
    this.tls = createSecureContext({ ca: ca === undefined ? profile?.roots : roots(ca), minVersion: 'TLSv1.3' });
  }

  /** A profile lists retired keys beside its roots. Those of `ca.pem` exclude them by name, which TLS has checked. */
  hasRetired(certificate: PeerCertificate): boolean {
    if (!this.#profile) return false;
    const { authorityFloor, keyFloors } = this.#profile;
    const node = nodeOf(certificate);
    const [, epoch, authority] = /^Key (\d+) of authority (\d+)$/.exec(String(certificate.subject.CN)) ?? [];
    if (node === undefined || epoch === undefined) {
      // Release 0.1.0 did not name the key in its certificates.
      return !this.#hasOwnRoots && (authorityFloor > 0 || keyFloors.size > 0);
    }
    const rank = Number(authority) * RANKS_PER_AUTHORITY + Number(epoch);
    return rank < Math.max(keyFloors.get(node) ?? 0, authorityFloor * RANKS_PER_AUTHORITY);
  }
}

/** Undefined for a certificate of the operator's own. */
export function nodeOf(certificate: PeerCertificate): number | undefined {
  const id = /^Hawser node (\d+)$/.exec(String(certificate.subject.OU))?.[1];
  return id === undefined ? undefined : Number(id);
}

export function origin(address: string): string {
  const url = URL.canParse(address) ? new URL(address) : undefined;
  if (url?.protocol !== 'https:' || url.href !== `${url.origin}/`) {
    throw refuse(`a node's address has the form https://host:port, which ${address} does not`);
  }
  return url.origin;
}

/** TLS passes over a certificate that it cannot read, so each is read here first. */
function roots(pem: string): string[] {
  try {
    const blocks = pem.match(/-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----/g) ?? [pem];
    return blocks.map((block) => new X509Certificate(block).toString());
  } catch (error) {
    throw refuse(`ca must hold certificates in PEM, as ca.pem does: ${messageOf(error)}`);
  }
}

async function read(what: string, source: Source | undefined): Promise<string | undefined> {
  if (source === undefined) return undefined;
  if (typeof source !== 'string') {
    if (typeof source.text !== 'string') throw refuse(`${what} must be a file's path, or { text } with its contents`);
    return source.text;
  }
  if (source.includes('\n')) throw refuse(`${what} is a file's path; give its contents as { text }`);
  try {
    return await readFile(source, 'utf8');
  } catch (error) {
    throw refuse(`cannot read the ${what} ${source}: ${messageOf(error)}`);
  }
}
