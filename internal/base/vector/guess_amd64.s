//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "guess_amd64.h"

DATA ·proofConsts+0(SB)/8, $0x7fffffffffffffff // all but the sign
DATA ·proofConsts+8(SB)/8, $0x7fffffffffffffff
DATA ·proofConsts+16(SB)/8, $0x3cd0000000000000 // Epsilon
DATA ·proofConsts+24(SB)/8, $0x3cd0000000000000
DATA ·proofConsts+32(SB)/8, $0x3ff004189374bc6a // 1.001
DATA ·proofConsts+40(SB)/8, $0x0170000000000000 // Tiny
DATA ·proofConsts+48(SB)/8, $0x4000020c49ba5e35 // 2.001
DATA ·proofConsts+56(SB)/8, $0x3fefffffffffc000 // 1 - 2^-39
DATA ·proofConsts+64(SB)/8, $0x3e90000000000000 // 2^-22
DATA ·proofConsts+72(SB)/8, $0x3320000000000000 // 2^-125 * Scale
DATA ·proofConsts+80(SB)/8, $0x44f0000000000000 // 1 / Scale
DATA ·proofConsts+88(SB)/8, $0x44f0000000000000
DATA ·proofConsts+96(SB)/8, $0 // a vague slope
DATA ·proofConsts+104(SB)/8, $0x7ff0000000000000 // and its doubt
DATA ·proofConsts+112(SB)/8, $0xffff0000ffff0000 // the greatest slopes
DATA ·proofConsts+120(SB)/8, $0xffff0000ffff0000
DATA ·proofConsts+128(SB)/8, $0xffff0000ffff0000
DATA ·proofConsts+136(SB)/8, $0xffff0000ffff0000
GLOBL ·proofConsts(SB), RODATA|NOPTR, $144

// EIGHT ranks the areas of the next eight points that K1 has bits for. Z10 and Z11 have each lane's best two keys.
#define EIGHT(at) \
	VMOVDQU64.Z  at(SI), K1, Z0        \
	VMULPD.Z     at(DI), Z16, K1, Z1   \
	VPSUBQ       Z7, Z0, Z0            \
	VCVTQQ2PD    Z0, Z0                \
	VSUBPD       Z6, Z1, Z1            \
	VMULPD       Z5, Z0, Z0            \
	VMULPD       Z4, Z1, Z1            \
	VSUBPD       Z0, Z1, Z1            \
	VPTERNLOGQ.Z $0xea, Z12, Z17, K1, Z1 \
	VPMINUQ      Z1, Z10, Z0           \
	VPMAXUQ      Z1, Z10, Z10          \
	VPMAXUQ      Z0, Z11, Z11          \
	VPSUBQ       Z19, Z12, Z12         \
	KSHIFTRQ     $8, K1, K1

// GREATEST sets every lane of z to the greatest of them.
#define GREATEST(z) \
	VSHUFI64X2 $0x4e, z, z, Z0 \
	VPMAXUQ    Z0, z, z        \
	VSHUFI64X2 $0xb1, z, z, Z0 \
	VPMAXUQ    Z0, z, z        \
	VPSHUFD    $0x4e, z, Z0    \
	VPMAXUQ    Z0, z, z

DATA places<>+0(SB)/8, $2047
DATA places<>+8(SB)/8, $2046
DATA places<>+16(SB)/8, $2045
DATA places<>+24(SB)/8, $2044
DATA places<>+32(SB)/8, $2043
DATA places<>+40(SB)/8, $2042
DATA places<>+48(SB)/8, $2041
DATA places<>+56(SB)/8, $2040
GLOBL places<>(SB), RODATA|NOPTR, $64

TEXT ·guess512(SB), NOSPLIT, $0-32
	MOVQ         chain+0(FP), R8
	MOVQ         buckets+8(FP), R9
	MOVQ         $0x3af0000000000000, AX // Scale
	VPBROADCASTQ AX, Z16
	MOVQ         $0x7ffffffffffff800, AX
	VPBROADCASTQ AX, Z17
	VMOVDQU64    places<>(SB), Z18
	MOVL         $8, AX
	VPBROADCASTQ AX, Z19
	MOVQ         Guesses_AnchorT(R8), R13
	VPBROADCASTQ R13, Z7
	VBROADCASTSD Guesses_AnchorV(R8), Z6
	MOVQ         n+16(FP), R12
	XORQ         R10, R10

bucket:
	VPSUBQ.BCST  NEXT(Guess_OriginT), Z7, Z0
	VCVTQQ2PD    Z0, Z0
	VSUBPD.BCST  NEXT(Guess_OriginV), Z6, Z1
	VMULPD.BCST  NEXT(Guess_N), Z0, Z0
	VMULPD.BCST  NEXT(Guess_N), Z1, Z1
	VBROADCASTSD NEXT(Guess_SumT), Z4
	VBROADCASTSD NEXT(Guess_SumV), Z5
	VSUBPD       Z0, Z4, Z4
	VSUBPD       Z1, Z5, Z5
	POINTS
	VMOVDQA64    Z18, Z12
	VPXORQ       Z10, Z10, Z10
	VPXORQ       Z11, Z11, Z11

	// A signal's buckets mostly have up to 16 points, or else up to 48, so these branches are seldom mispredicted.
points:
	MOVL    $48, DX
	CMPQ    CX, DX
	CMOVQLT CX, DX
	MOVQ    $-1, AX
	BZHIQ   DX, AX, AX
	KMOVQ   AX, K1
	EIGHT(0)
	EIGHT(64)
	CMPQ    CX, $16
	JLE     ranked
	EIGHT(128)
	EIGHT(192)
	EIGHT(256)
	EIGHT(320)
	ADDQ    $384, SI
	ADDQ    $384, DI
	SUBQ    $48, CX
	JG      points

ranked:
	VMOVDQA64    Z10, Z2
	GREATEST(Z10)
	VMOVQ        X10, AX
	NOTL         AX
	ANDL         $const_placeMask, AX
	VPBROADCASTQ (R11)(AX*8), Z7
	VMULPD.BCST  (R14)(AX*8), Z16, Z6
	VPCMPUQ      $4, Z2, Z10, K2
	VMOVDQA64    Z2, K2, Z11
	GREATEST(Z11)
	PROVE
	GO_ON
	MOVQ R10, made+24(FP)
	RET
