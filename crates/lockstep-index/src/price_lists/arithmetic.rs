//! A stored price times a factor in decimal arithmetic, and bounds on that product.
//!
//! The decimal value of a 64-bit float is its shortest spelling, so `1.005` is exactly that.

/// Covers the rounding errors of a few operations on floats.
const RELATIVE_ERROR: f64 = 1e-12;
/// Below this, a product's distance from a tie exceeds its error or is checked exactly.
const MAX_FAST_UNITS: f64 = 1e11;
const POWERS_OF_TEN: [f64; 10] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];

/// Returns the digits and the exponent of ten of a number that is not negative.
fn split_decimal(number: f64) -> (u128, i32) {
    let scaled = (number * 1e4).round();
    if scaled < 1e15 && scaled / 1e4 == number {
        return ((scaled as u64).into(), -4);
    }
    let text = format!("{number:e}");
    let (mantissa, exponent) = text.split_once('e').expect("the format has an exponent");
    let digits = mantissa.replace('.', "");
    let exponent: i32 = exponent.parse().expect("the exponent is an integer");
    (digits.parse().expect("a float has at most 17 digits"), exponent + 1 - digits.len() as i32)
}

fn multiply_exactly(price: f64, factor: f64, decimals: u8) -> f64 {
    let [(price, price_exponent), (factor, factor_exponent)] = [price, factor].map(split_decimal);
    let (mut digits, mut exponent) = (price * factor, price_exponent + factor_exponent);
    if let Ok(dropped_count) = u32::try_from(-i32::from(decimals) - exponent) {
        let divisor = 10_u128.checked_pow(dropped_count);
        digits = divisor.map_or(0, |divisor| (digits + divisor / 2) / divisor);
        exponent = -i32::from(decimals);
        if digits < 1 << f64::MANTISSA_DIGITS {
            return digits as u64 as f64 / POWERS_OF_TEN[usize::from(decimals)];
        }
    }
    format!("{digits}e{exponent}").parse::<f64>().expect("it is a number").min(f64::MAX)
}

/// Rounds a half away from zero. `factor` is not negative.
#[inline]
pub(super) fn multiply_price(price: f64, factor: f64, decimals: u8) -> f64 {
    let scale = POWERS_OF_TEN[usize::from(decimals)];
    let units = price.abs() * factor * scale;
    let nearest = (units + 0.5) as u64 as f64;
    let is_clear = units < MAX_FAST_UNITS
        && (units - nearest).abs() < 0.5 - units * RELATIVE_ERROR - RELATIVE_ERROR;
    let magnitude =
        if is_clear { nearest / scale } else { multiply_exactly(price.abs(), factor, decimals) };
    // Adding zero turns negative zero into zero.
    magnitude.copysign(price) + 0.0
}

/// Both bounds are included, and may be infinite. It is empty if they are in descending order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Interval {
    pub low: f64,
    pub high: f64,
}

impl Interval {
    pub const ALL: Self = Self { low: f64::NEG_INFINITY, high: f64::INFINITY };
    pub const EMPTY: Self = Self { low: f64::INFINITY, high: f64::NEG_INFINITY };

    #[inline]
    pub fn contains(self, number: f64) -> bool {
        self.low <= number && number <= self.high
    }

    pub fn intersect_with(self, other: Self) -> Self {
        Self { low: self.low.max(other.low), high: self.high.min(other.high) }
    }

    /// Moves each finite bound outward by `margin` and by the error of floats, both times `sign`.
    fn move_bounds(self, margin: f64, sign: f64) -> Self {
        let move_up = |bound: f64| match bound.is_finite() {
            true => bound + sign * (margin + bound.abs() * RELATIVE_ERROR),
            false => bound,
        };
        Self { low: -move_up(-self.low), high: move_up(self.high) }
    }
}

/// What all factors of a search have in common. A document without a row has the factor 1.
#[derive(Clone, Copy)]
pub(crate) struct FactorBounds {
    factors: [f64; 2],
    /// Exceeds the distance between a product and its rounded value.
    rounding_margin: f64,
}

impl FactorBounds {
    pub(super) fn new(factors: impl Iterator<Item = f64>, decimals: u8) -> Self {
        let factors =
            factors.fold([1.0, 1.0], |[low, high]: [f64; 2], it| [low.min(it), high.max(it)]);
        Self { factors, rounding_margin: 0.501 / POWERS_OF_TEN[usize::from(decimals)] }
    }

    /// Every product whose rounded value is in `prices` is in the result.
    pub fn widen_interval(self, prices: Interval) -> Interval {
        prices.move_bounds(self.rounding_margin, 1.0)
    }

    /// The rounded value of every product in the result is strictly inside `prices`.
    pub fn narrow_interval(self, prices: Interval) -> Interval {
        prices.move_bounds(self.rounding_margin, -1.0)
    }

    fn divide_interval(self, products: Interval, select: fn(f64, f64) -> f64) -> Interval {
        let divide_upper_bound = |bound: f64| {
            let [first, second] = self.factors.map(|factor| match factor {
                0.0 if bound >= 0.0 => f64::INFINITY,
                _ => bound / factor,
            });
            select(first, second)
        };
        Interval {
            low: -divide_upper_bound(-products.low),
            high: divide_upper_bound(products.high),
        }
    }

    /// Returns the stored prices that some factor may take into `prices`.
    pub fn find_possible_stored(self, prices: Interval) -> Interval {
        self.divide_interval(self.widen_interval(prices), f64::max)
    }

    /// Returns stored prices that every factor takes strictly inside `prices`.
    pub fn find_certain_stored(self, prices: Interval) -> Interval {
        self.divide_interval(self.narrow_interval(prices), f64::min)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn products_equal_integer_arithmetic() {
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..200_000 {
            let price_limit = 10_u128.pow(random.random_range(1..12));
            let (price, factor) =
                (random.random_range(0..price_limit), random.random_range(0..400));
            let (scales, decimals) =
                ([(); 2].map(|()| random.random_range(0..7)), random.random_range(0..5));
            let parse = |digits, scale| format!("{digits}e-{scale}").parse::<f64>().unwrap();
            let divisor = 10_u128.pow(scales[0] + scales[1]);
            let units = (2 * price * factor * 10_u128.pow(decimals) + divisor) / (2 * divisor);
            let (price, factor) = (parse(price, scales[0]), parse(factor, scales[1]));
            let actual = multiply_price(price, factor, decimals as u8);
            assert_eq!(actual, parse(units, decimals), "{price} * {factor} to {decimals} decimals");
            let bounds = FactorBounds::new([factor].into_iter(), decimals as u8);
            assert!(
                bounds.find_possible_stored(Interval { low: actual, high: actual }).contains(price)
            );
        }
    }

    #[test]
    fn extreme_products_are_finite() {
        assert_eq!(multiply_price(1.005, 1.0, 2), 1.01);
        assert_eq!(multiply_price(-1.005, 1.0, 2), -1.01);
        assert_eq!(multiply_price(-1e-300, 1e-300, 2).to_bits(), 0);
        assert_eq!(multiply_price(1e300, 1e300, 2), f64::MAX);
        assert_eq!(multiply_price(1e300, 0.0, 2), 0.0);
        assert_eq!(multiply_price(1e20, 0.3, 9), 3e19);
    }
}
