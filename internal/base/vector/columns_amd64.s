//go:build !purego

#include "textflag.h"

// n is a positive multiple of four throughout.

// ROWS applies an instruction to the CX rows at SI and DX, and stores them at DI.
#define ROWS(op) \
	XORQ    AX, AX             \
loop:                          \
	VMOVUPD (SI)(AX*8), Y0     \
	op      (DX)(AX*8), Y0, Y0 \
	VMOVUPD Y0, (DI)(AX*8)     \
	ADDQ    $4, AX             \
	CMPQ    AX, CX             \
	JLT     loop               \
	VZEROUPPER

TEXT ·addAsm(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	MOVQ n+24(FP), CX
	ROWS(VADDPD)
	RET

TEXT ·subtractAsm(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	MOVQ n+24(FP), CX
	ROWS(VSUBPD)
	RET

TEXT ·multiplyAsm(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	MOVQ n+24(FP), CX
	ROWS(VMULPD)
	RET

TEXT ·orderAsm(SB), NOSPLIT, $0-40
	MOVQ dst+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	MOVQ n+24(FP), CX
	MOVQ results+32(FP), BX

	VBROADCASTSD (BX), Y4
	VBROADCASTSD 8(BX), Y5
	VBROADCASTSD 16(BX), Y6
	VBROADCASTSD 24(BX), Y7
	XORQ         AX, AX

loop:
	VMOVUPD   (SI)(AX*8), Y0
	VCMPPD    $0x12, (DX)(AX*8), Y0, Y1 // a <= b
	VCMPPD    $0x1d, (DX)(AX*8), Y0, Y2 // a >= b
	VBLENDVPD Y1, Y5, Y4, Y0
	VBLENDVPD Y1, Y7, Y6, Y3
	VBLENDVPD Y2, Y3, Y0, Y0
	VMOVUPD   Y0, (DI)(AX*8)
	ADDQ      $4, AX
	CMPQ      AX, CX
	JLT       loop
	VZEROUPPER
	RET

// leadingAsm returns the start of the first four rows whose tests do not give the mask, or n.
TEXT ·leadingAsm(SB), NOSPLIT, $0-40
	MOVQ   values+0(FP), SI
	MOVQ   truth+8(FP), DX
	MOVQ   n+16(FP), CX
	MOVQ   mask+24(FP), DI
	XORQ   AX, AX

loop:
	VMOVUPD   (SI)(AX*8), Y0
	VSUBPD    Y0, Y0, Y0                // zero if it is finite, and otherwise NaN
	VCMPPD    $0x0c, (DX)(AX*8), Y0, Y0 // ordered, and not equal
	VMOVMSKPD Y0, BX
	CMPQ      BX, DI
	JNE       done
	ADDQ      $4, AX
	CMPQ      AX, CX
	JLT       loop

done:
	MOVQ AX, ret+32(FP)
	VZEROUPPER
	RET

// alternatingAsm returns the start of the first four rows that do not all alternate, or n. a has one row more.
TEXT ·alternatingAsm(SB), NOSPLIT, $0-32
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DX
	MOVQ n+16(FP), CX
	XORQ AX, AX

loop:
	VMOVDQU   (DX)(AX*8), Y0
	VMOVDQU   8(SI)(AX*8), Y1
	VPCMPGTQ  Y0, Y1, Y1
	VPCMPGTQ  (SI)(AX*8), Y0, Y0
	VPAND     Y1, Y0, Y0
	VMOVMSKPD Y0, BX
	CMPQ      BX, $15
	JNE       done
	ADDQ      $4, AX
	CMPQ      AX, CX
	JLT       loop

done:
	MOVQ AX, ret+24(FP)
	VZEROUPPER
	RET

TEXT ·interleaveAsm(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	MOVQ n+24(FP), CX
	XORQ AX, AX

loop:
	VPERMQ      $0xd8, (SI)(AX*8), Y0 // rows 0, 2, 1 and 3
	VPERMQ      $0xd8, (DX)(AX*8), Y1
	VPUNPCKLQDQ Y1, Y0, Y2
	VPUNPCKHQDQ Y1, Y0, Y3
	VMOVDQU     Y2, (DI)
	VMOVDQU     Y3, 32(DI)
	ADDQ        $64, DI
	ADDQ        $4, AX
	CMPQ        AX, CX
	JLT         loop
	VZEROUPPER
	RET
