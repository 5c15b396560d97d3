//! A fuzzer's input as a source of choices.

/// The unread part of an input. An exhausted input yields zeros.
pub(crate) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn take_byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn take_bool(&mut self) -> bool {
        self.take_index(2) == 1
    }

    /// Takes fewer than `length_limit` bytes.
    pub fn take_bytes(&mut self, length_limit: usize) -> &'a [u8] {
        let length = self.take_index(length_limit).min(self.0.len());
        self.0.split_off(..length).unwrap_or_default()
    }

    /// Takes a number below `count`, from as few bytes as possible.
    pub fn take_index(&mut self, count: usize) -> usize {
        let byte_count = count.next_power_of_two().ilog2().div_ceil(8);
        (0..byte_count).fold(0, |index, _| index << 8 | usize::from(self.take_byte())) % count
    }

    pub fn choose_element<'b, T>(&mut self, elements: &'b [T]) -> &'b T {
        &elements[self.take_index(elements.len())]
    }

    /// Overwrites up to three short ranges of `data`.
    pub fn overwrite_bytes(&mut self, data: &mut [u8]) {
        for _ in 0..self.take_index(4) {
            let offset = self.take_index(data.len() + 1);
            let replacement = match self.take_index(4) {
                0 => &[0; 4],
                1 => &[0xff; 4],
                _ => self.take_bytes(5),
            };
            for (byte, new_byte) in data[offset..].iter_mut().zip(replacement) {
                *byte = *new_byte;
            }
        }
    }

    /// Overwrites, inserts or removes bytes of `data`.
    pub fn damage_bytes(&mut self, data: &mut Vec<u8>) {
        let offset = self.take_index(data.len() + 1);
        let replacement = match self.take_index(8) {
            0..4 => return self.overwrite_bytes(data),
            4 => return data.truncate(offset),
            5 => pagestage_proto::encode(&u32::MAX),
            6 => pagestage_proto::encode(&u64::MAX),
            _ => self.take_bytes(32).to_vec(),
        };
        data.splice(offset..data.len().min(offset + 1), replacement);
    }
}
