//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// MAYBE adds the next word to the checksum in AX, if DX is at least some number.
#define MAYBE(least) \
	MOVL    AX, R8     \
	CRC32Q  (SI), R8   \
	LEAQ    8(SI), R9  \
	CMPQ    DX, $least \
	CMOVLCC R8, AX     \
	CMOVQCC R9, SI

// The instruction takes three cycles, so this runs three chains over thirds of the words, and carries the first two
// past the last by multiplying. The bytes that fill no word come first, after zeros. There are at least eight bytes.
TEXT ·checksum256(SB), NOSPLIT, $0-28
	MOVQ   b_base+0(FP), SI
	MOVQ   b_len+8(FP), CX
	MOVL   CX, DX
	NEGL   DX
	ANDL   $7, DX
	LEAQ   ·beforeZeros(SB), BX
	MOVL   (BX)(DX*4), AX
	LEAQ   -8(CX)(DX*1), CX
	MOVQ   (SI), R8
	SUBQ   DX, SI
	ADDQ   $8, SI
	SHLL   $3, DX
	SHLXQ  DX, R8, R8
	CRC32Q R8, AX
	SHRQ   $3, CX
	MOVQ   $0xaaaaaaaaaaaaaaab, DX
	MULXQ  CX, R8, R11
	SHRQ   $1, R11             // words in a third
	LEAQ   (R11)(R11*2), R8
	MOVQ   CX, DX
	SUBQ   R8, DX
	MAYBE(1)
	MAYBE(2)
	LEAQ   ·carries(SB), R12
	TESTQ  R11, R11
	JZ     done

thirds:
	MOVL    $const_longestThird, CX
	CMPQ    R11, CX
	CMOVQLT R11, CX
	SUBQ    CX, R11
	LEAQ    (CX*8), DX
	VMOVQ   (R12)(DX*1), X2
	XORL    R8, R8
	XORL    R9, R9
	JMP     more

words:
	CRC32Q (SI), AX
	CRC32Q (SI)(DX*1), R8
	CRC32Q (SI)(DX*2), R9
	ADDQ   $8, SI

more:
	DECL       CX
	JNZ        words
	CRC32Q     (SI), AX
	CRC32Q     (SI)(DX*1), R8
	VPMOVZXDQ  X2, X2
	VMOVD      AX, X0
	VMOVD      R8, X1
	VPCLMULQDQ $0x00, X2, X0, X0
	VPCLMULQDQ $0x10, X2, X1, X1
	VPXOR      X1, X0, X0
	VMOVQ      X0, AX
	XORQ       (SI)(DX*2), AX
	CRC32Q     AX, R9
	MOVL       R9, AX
	LEAQ       8(SI)(DX*2), SI
	TESTQ      R11, R11
	JNZ        thirds

done:
	NOTL AX
	MOVL AX, ret+24(FP)
	RET
