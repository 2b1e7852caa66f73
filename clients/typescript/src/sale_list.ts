// A sale list, TOUR/SALE,SALE,..., takes the place of a sale in a batch of claims.

import { createArgumentError, validateSale } from "./validation.js";

const MAX_SALE_COUNT = 32;

export function formatSaleList(tour: string, sales: readonly string[]): string {
  validateSale(tour, "tour");
  const count = Array.isArray(sales) ? sales.length : 0;
  if (count < 1 || count > MAX_SALE_COUNT || new Set(sales).size !== count) {
    throw createArgumentError("sales", sales, `1 to ${MAX_SALE_COUNT} different sales`);
  }
  for (const sale of sales) {
    validateSale(sale);
  }
  return `${tour}/${sales.join(",")}`;
}

/** Returns undefined if `list` has no such sale, or is a sale's name. */
export function findListedSale(list: string, index: number | undefined): string | undefined {
  return index === undefined ? undefined : list.split("/")[1]?.split(",")[index];
}
